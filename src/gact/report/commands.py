"""The arguments of the commands that an experiment's page suggests."""

import shlex
from collections.abc import Sequence
from pathlib import Path

from gact.checks.scanning.faults import STOPPING_KINDS, build_interval
from gact.errors import GactError
from gact.evidence.layout import ADVISED_DIRECTORY, get_pair_paths
from gact.evidence.manifest import read_manifest
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Harm


def format_shell_path(path: Path) -> str:
    return shlex.quote(str(path.absolute()))


def format_trace_arguments(directory: Path, spec: ExperimentSpec, harms: Sequence[Harm]) -> str:
    """Select the run and time of `harms[0]`, and a correct node that ran longest then."""
    time_s, run_directory = 5, directory / ADVISED_DIRECTORY
    if harms:
        if pair_index := harms[0].find_pair_index():
            directory = run_directory = directory / get_pair_paths(pair_index)[0]
        if fork_id := harms[0].fork_id:
            directory = run_directory = fork_id.get_directory(run_directory)
        advice = harms[0].advice_in_force
        time_s = int(advice.time_s if advice else harms[0].window_s[0])
    start_s, end_s = max(time_s - 5, 0), time_s + 10
    stopped_us = dict.fromkeys(reversed(range(spec.cluster.node_count)), 0)
    try:
        manifest = read_manifest(run_directory)
        stops = [build_interval(manifest, x) for x in manifest.faults if x.kind in STOPPING_KINDS]
    except GactError:  # the page notes the damage beside its charts
        stops = []
    for stop in stops:
        overlap_us = min(stop.end_us, 1_000_000 * end_s) - max(stop.start_us, 1_000_000 * start_s)
        for node in stop.nodes:
            stopped_us[node] += max(overlap_us, 0)
    byzantine_nodes = set(spec.list_byzantine_nodes())
    node = min(stopped_us, key=lambda node: (node in byzantine_nodes, stopped_us[node]))
    return f"{format_shell_path(directory)} --node {node} --time {start_s}-{end_s}"
