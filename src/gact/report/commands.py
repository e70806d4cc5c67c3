"""The arguments of the commands that an experiment's page suggests."""

from collections.abc import Sequence
from pathlib import Path

from gact.checks.scanning.faults import STOPPING_KINDS, build_interval
from gact.errors import GactError
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import Harm


def format_trace_options(directory: Path, spec: ExperimentSpec, harms: Sequence[Harm]) -> str:
    """Select the time of the first of `harms`, and a correct node that ran longest then."""
    time_s = 5
    if harms:
        advice = harms[0].advice_in_force
        time_s = int(advice.time_s if advice else harms[0].window_s[0])
    start_s, end_s = max(time_s - 5, 0), time_s + 10
    stopped_us = dict.fromkeys(reversed(range(spec.cluster.node_count)), 0)
    try:
        manifest = read_manifest(directory / ADVISED_DIRECTORY)
        stops = [build_interval(manifest, x) for x in manifest.faults if x.kind in STOPPING_KINDS]
    except GactError:  # the page notes the damage beside its charts
        stops = []
    for stop in stops:
        overlap_us = min(stop.end_us, 1_000_000 * end_s) - max(stop.start_us, 1_000_000 * start_s)
        for node in stop.nodes:
            stopped_us[node] += max(overlap_us, 0)
    byzantine_nodes = set(spec.list_byzantine_nodes())
    node = min(stopped_us, key=lambda node: (node in byzantine_nodes, stopped_us[node]))
    return f"--node {node} --time {start_s}-{end_s}"
