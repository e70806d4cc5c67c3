"""The arguments of the commands that an experiment's page suggests."""

import shlex
from collections.abc import Sequence
from pathlib import Path

from gact.checks.scanning.faults import STOPPING_KINDS, build_interval
from gact.errors import GactError
from gact.evidence.layout import ADVISED_DIRECTORY, get_pair_paths
from gact.evidence.manifest import read_manifest
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Harm, ScreenedDifference, Verdict


def format_shell_path(path: Path) -> str:
    return shlex.quote(str(path.absolute()))


def rank_differences(verdict: Verdict) -> list[ScreenedDifference]:
    """Those that keep the verdict inconclusive come first."""
    return sorted(verdict.differences, key=lambda x: x.result not in ("undecided", "outlier"))


def format_trace_arguments(
    directory: Path, spec: ExperimentSpec, subjects: Sequence[Harm | ScreenedDifference]
) -> str:
    """Select the run, time and node of `subjects[0]`, or else a correct node that ran longest."""
    time_s, run_directory, named_node = 5, directory / ADVISED_DIRECTORY, None
    for subject in subjects[:1]:
        if isinstance(subject, Harm):
            peak_s = subject.advice_in_force.time_s if subject.advice_in_force else None
        else:
            peak_s = subject.peak_s
        if pair_index := subject.pair_index:
            directory = run_directory = directory / get_pair_paths(pair_index)[0]
        if fork_id := subject.fork_id:
            directory = run_directory = fork_id.get_directory(run_directory)
        time_s, named_node = int(subject.window_s[0] if peak_s is None else peak_s), subject.node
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
    node = min(stopped_us, key=lambda x: (x != named_node, x in byzantine_nodes, stopped_us[x]))
    return f"{format_shell_path(directory)} --node {node} --time {start_s}-{end_s}"
