"""How long a submit may wait for a common step. See journal/submission-batches.md."""

import numpy as np

from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.spec.experiment import ExperimentSpec

_WAIT_DIVISOR = 4
"""A continuation stays in an inbox, where no guard sees it, for at most this part of a round."""


def list_submit_waits_us(spec: ExperimentSpec, config: ClusterConfig) -> IntArray:
    """Return the longest wait at each node."""
    waits_us = np.full(config.node_count, config.round_interval_us // _WAIT_DIVISOR)
    for entry in spec.draw_schedule().byzantine:
        if entry.spec.behavior == "censor" and entry.spec.delay_ms is not None:
            waits_us[list(entry.nodes)] = 0  # its delay counts from the step
    return waits_us
