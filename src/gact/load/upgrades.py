"""Rebuilds the load of a run whose client records have an earlier format version."""

import numpy as np
from numpy.typing import NDArray

from gact.evidence.clients import ClientEvidence
from gact.load import sampling
from gact.load.workload import Workload
from gact.spec.experiment import ExperimentSpec
from gact.state.commands import NO_VALUE


class _EarlierWorkload(Workload):
    """Values count in a chunk's size.

    Without a pool, each chunk has its own stream of values. Without phases, each session's uniform
    arrivals start after half a gap.
    """

    def __init__(self, spec: ExperimentSpec, evidence: ClientEvidence) -> None:
        super().__init__(spec)
        self._has_value_pool = evidence.has_value_pool
        self._phase_step *= evidence.has_session_phases
        self._chunk_command_limit = self._full_command_count
        self._inputs += (self._has_value_pool, self._phase_step)

    def _draw_values(
        self, labels: tuple[int, ...], words: bytes, value_lengths: NDArray[np.uint32]
    ) -> tuple[bytes, int, int]:
        if self._has_value_pool:
            return super()._draw_values(labels, words, value_lengths)
        size_bytes = int(value_lengths[value_lengths != NO_VALUE].sum())
        return sampling.open_stream(("values", *labels)).digest(size_bytes), 0, size_bytes + 1


def build_recorded_workload(spec: ExperimentSpec, evidence: ClientEvidence) -> Workload:
    """`has_long_chunks` is the latest of the flags, so it implies the others."""
    return Workload(spec) if evidence.has_long_chunks else _EarlierWorkload(spec, evidence)
