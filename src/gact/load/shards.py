"""Divides the sessions of a live run among load processes, and joins their evidence."""

import shutil
from itertools import pairwise
from math import ceil
from pathlib import Path

import numpy as np

from gact.evidence.clients import merge_client_evidence
from gact.load.population import build_population
from gact.spec.experiment import ExperimentSpec

MAX_REQUEST_RATE_PER_S = 1_600
"""Of one process. It then uses about a third of a core."""

MIN_HOME_SESSION_COUNT = 256
"""From this many on, a new leader would spend much of its view on a submit from each."""


def has_homes(spec: ExperimentSpec) -> bool:
    """Return whether the sessions upload to home nodes, and not to each leader."""
    return spec.load.session_count >= MIN_HOME_SESSION_COUNT


def list_shards(spec: ExperimentSpec) -> list[range]:
    """Return each process's sessions. The ranges sign about equally many requests."""
    load = spec.load
    shares = build_population(load, spec.network.resolve_settings().regions).session_shares
    interval_s = load.get_request_interval_us() / 1e6
    peak_rate_per_s = load.rate_per_s * max(load.list_rate_segments(spec.duration_s)[1])
    # A session signs a request in each interval in which a command arrives.
    rates_per_s = -np.expm1(-peak_rate_per_s * interval_s * np.array(shares)) / interval_s
    costs = rates_per_s.cumsum()
    count = max(ceil(costs[-1] / MAX_REQUEST_RATE_PER_S), 1)
    starts = costs.searchsorted(costs[-1] * np.arange(count) / count).tolist()
    return [range(*bounds) for bounds in pairwise(sorted({*starts, load.session_count}))]


def get_shard_directory(run_directory: Path, first_session: int) -> Path:
    """Return the directory in which a process records its sessions' evidence."""
    return run_directory / f"load-{first_session}"


def merge_shards(spec: ExperimentSpec, run_directory: Path) -> None:
    directories = [get_shard_directory(run_directory, shard.start) for shard in list_shards(spec)]
    merge_client_evidence(directories, run_directory)
    for directory in filter(Path.exists, directories):
        shutil.rmtree(directory)
