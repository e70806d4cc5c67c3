"""What `gact trace` and `gact log` share: selecting a run, and streaming rows to the output."""

import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from gact.errors import InputError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import read_document
from gact.evidence.entries import RecordedOutcome
from gact.evidence.integrity import require_unpruned_run
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, MANIFEST_FILE
from gact.evidence.manifest import read_manifest
from gact.evidence.reader import iterate_segments
from gact.evidence.segment import Segment
from gact.report.formatting import escape_line
from gact.spec.experiment import ExperimentSpec
from gact.trace.queries import ClosedRange, get_guard_level
from gact.trace.standing.files import (
    get_node_directory,
    list_unindexed_journals,
    read_earlier_level,
)
from gact.trace.standing.reader import StandingReader
from gact.transport.membership import ClusterDirectory, is_cluster_directory

_BATCH_ROW_COUNT = 4096


class SelectedTrace(NamedTuple):
    directory: Path
    spec: ExperimentSpec
    segments: Iterator[Segment]
    default_guard_level: str  # of the evaluations that store none


def open_trace(
    directory: Path,
    is_control: bool,
    node: int | None,
    rounds: ClosedRange | None = None,
    time_range_us: ClosedRange | None = None,
) -> SelectedTrace:
    """`directory` is that of an experiment, of one of its two runs, or of a standing cluster.

    The segments hold at least the records that the last three arguments select.
    """
    if is_cluster_directory(directory) and not is_control:
        from gact.standing.directory import read_settings

        spec = read_settings(cluster := ClusterDirectory(directory)).spec
        _report_absent_trace(cluster, node)
        nodes = range(spec.cluster.node_count) if node is None else [node]
        reader = StandingReader(directory, print_gap, rounds, time_range_us)
        level = read_earlier_level(directory, spec.guard.level)
        segments = _report_ablations(reader.iterate_segments(nodes), spec.guard.level, level)
    else:
        if is_control or not (directory / MANIFEST_FILE).exists():
            directory /= CONTROL_DIRECTORY if is_control else ADVISED_DIRECTORY
        manifest = read_manifest(directory)
        require_unpruned_run(directory)
        spec, segments = manifest.spec, iterate_segments(directory, manifest.trace, time_range_us)
        level = spec.guard.level
    _check_selection(spec, node)
    return SelectedTrace(directory, spec, segments, level)


def _report_absent_trace(cluster: ClusterDirectory, node: int | None) -> None:
    if node is None or not 0 <= node < cluster.config.node_count:
        return
    path, host = cluster.path, cluster.membership.endpoints[node].host
    if not (get_node_directory(path, node).exists() or list_unindexed_journals(path, node)):
        print_gap(node, f"{path} has no trace of this node, which writes it on the host {host}")


def _report_ablations(
    segments: Iterator[Segment], current_level: str, default_level: str
) -> Iterator[Segment]:
    reported_levels = {"full", current_level}
    for segment in segments:
        for outcome in segment.list_entries(RecordedOutcome):
            if (level := get_guard_level(outcome, default_level)) not in reported_levels:
                reported_levels.add(level)
                print(f'ablation: guard.level was "{level}" in earlier rounds', file=sys.stderr)
        yield segment


def report_truncated_answer(directory: Path) -> None:
    with suppress(InputError):  # a run without an advisor has no status
        status = read_document(directory / ADVISOR_DIRECTORY / STATUS_FILE, AdvisorStatus)
        if status.truncated_round is not None:
            print(
                f"warning: the advisor's answer for round {status.truncated_round} was throttled "
                "when the run ended; the lines that no node had evaluated have no row",
                file=sys.stderr,
            )


def print_gap(node: int, description: str) -> None:
    print(f"warning: node {node}: {escape_line(description)}", file=sys.stderr)


def _check_selection(spec: ExperimentSpec, node: int | None) -> None:
    node_count = spec.cluster.node_count
    if node is not None and not 0 <= node < node_count:
        raise InputError(f"--node {node}: unknown node id; expected 0 to {node_count - 1}")
    if spec.guard.level != "full":
        print(f'ablation: guard.level is "{spec.guard.level}"', file=sys.stderr)


def print_json_lines(rows: Iterable[msgspec.Struct]) -> None:
    encoder, iterator = msgspec.json.Encoder(), iter(rows)
    while batch := list(islice(iterator, _BATCH_ROW_COUNT)):
        sys.stdout.buffer.write(encoder.encode_lines(batch))
    sys.stdout.buffer.flush()


def print_table(rows: Iterable[msgspec.Struct], names: Sequence[str]) -> None:
    """Size the columns by the first rows, so that memory does not grow with the row count."""
    iterator = iter(rows)

    def format_batch() -> list[tuple[str, ...]]:
        batch = list(islice(iterator, _BATCH_ROW_COUNT))
        return list(zip(*(_format_column(batch, name) for name in names), strict=True))

    lines = [tuple(names), *format_batch()]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    template = "".join(f"%-{width}s  " for width in widths[:-1]) + "%s\n"
    while lines:
        sys.stdout.write("".join([template % cells for cells in lines]))
        lines = format_batch()
    sys.stdout.flush()


def _format_column(rows: Sequence[msgspec.Struct], name: str) -> Iterable[str]:
    values = list(map(attrgetter(name), rows))
    if set(map(type, values)) == {int}:
        return map(str, values)
    # The rows of different nodes share most of their objects, so each is formatted once.
    keys = list(map(id, values))
    distinct = dict(zip(keys, values, strict=True))
    return map({key: _format_cell(value) for key, value in distinct.items()}.__getitem__, keys)


def _format_cell(value: Any) -> str:
    if isinstance(value, dict):
        text = msgspec.json.encode(value).decode()
    elif isinstance(value, tuple):
        text = ",".join(map(str, value))
    else:
        text = "" if value is None else str(value)
    return (text or "-") if text.isprintable() else escape_line(text)
