"""Reads the traces of a standing cluster's nodes, which may be running."""

from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec import Struct, msgpack

from gact.evidence.columns import StoredSegment, decode_segment, encode_segment
from gact.evidence.entries import Entry, LostTail, Observation
from gact.evidence.frames import DamagedTraceError, FrameReader
from gact.evidence.segment import Segment
from gact.trace.queries import ClosedRange
from gact.trace.standing.end_marker import count_missing_bytes
from gact.trace.standing.files import (
    Journal,
    Part,
    get_node_directory,
    list_files,
    list_unindexed_journals,
    read_removal,
)
from gact.trace.standing.sealing import SEGMENT_ROUND_COUNT, read_journal


class StandingReader(Struct, frozen=True):
    """Skips the parts outside `rounds` or `time_range_us`.

    `report_gap` receives a node and a description of records that its trace no longer has.
    """

    cluster_directory: Path
    report_gap: Callable[[int, str], None]
    rounds: ClosedRange | None = None
    time_range_us: ClosedRange | None = None

    def iterate_segments(self, nodes: Sequence[int]) -> Iterator[Segment]:
        """Yield the records of the ascending `nodes`, with those of similar rounds together."""
        streams = {node: map(_add_window, self._iterate_node(node)) for node in nodes}
        heads = {node: head for node in nodes if (head := next(streams[node], None))}
        while heads:
            first_window = min(window for window, _ in heads.values())
            group = {node: item for node, (window, item) in heads.items() if window == first_window}
            yield _join_segments(group)
            for node in group:
                if head := next(streams[node], None):
                    heads[node] = head
                else:
                    del heads[node]

    def _iterate_node(self, node: int) -> Iterator[Segment]:
        missing_bytes, has_lost_tail = count_missing_bytes(self.cluster_directory, node), False
        for payload in self._iterate_payloads(node):
            segment = _decode_payload(payload)
            first_index = segment.first_evaluation_indexes.item(0)
            rows = segment.find_rows(Observation)
            for _, observation, _ in segment.iterate_records(rows[:1]):
                if first_index == 0 and observation.round > 1:
                    self.report_gap(node, f"the trace has nothing before round {observation.round}")
            for row in segment.find_rows(LostTail):
                self.report_gap(
                    node,
                    f"records before evaluation {first_index + rows.searchsorted(row)} may be "
                    f"lost to a power loss or damage; {segment.values[row]} bytes were unreadable",
                )
            has_lost_tail = len(segment.indexes) - 1 in segment.find_rows(LostTail)
            yield segment
        if missing_bytes and not has_lost_tail:
            self.report_gap(node, f"the trace lacks the last {missing_bytes} bytes that it had")

    def _iterate_payloads(self, node: int) -> Iterator[bytes]:
        directory = get_node_directory(self.cluster_directory, node)
        next_index = evaluation_count = 0
        for file in self._list_retained_files(node, directory):
            if file.index == next_index and file.first_evaluation_index > evaluation_count:
                self.report_gap(
                    node,
                    f"the file {file.index - 1} in {directory} lacks evaluations "
                    f"{evaluation_count} to {file.first_evaluation_index - 1}",
                )
            next_index = file.index + 1
            if isinstance(file, Part) and not self._is_selected(file):
                evaluation_count = file.end_evaluation_index
            else:
                payloads, evaluation_count = self._read_latest_form(node, directory, file)
                yield from payloads
        for path in list_unindexed_journals(self.cluster_directory, node):
            payloads, evaluation_count = _encode_journal(path, evaluation_count)
            yield from payloads

    def _list_retained_files(self, node: int, directory: Path) -> list[Journal | Part]:
        files, removal = list_files(directory), read_removal(directory)
        if removal.part_count:
            self.report_gap(
                node,
                f"live.trace_retention_bytes = {removal.retention_bytes} removed the first "
                f"{removal.evaluation_count} evaluations, through round {removal.last_round}",
            )
        files = [file for file in files if file.index >= removal.part_count]
        expected = Journal(removal.part_count, removal.evaluation_count)
        for file in files:
            if file.index > expected.index:
                self.report_gap(
                    node,
                    f"{directory} lacks the files {expected.index} to {file.index - 1}, with "
                    f"evaluations {expected.first_evaluation_index} to "
                    f"{file.first_evaluation_index - 1}",
                )
            end_index = file.first_evaluation_index
            if isinstance(file, Part):
                end_index = file.end_evaluation_index
            expected = Journal(file.index + 1, end_index)
        if files and isinstance(files[-1], Part):
            self.report_gap(node, f"{directory} lacks the open journal {expected.format_name()}")
        return files

    def _is_selected(self, part: Part) -> bool:
        times_us = (part.times_s[0] * 1_000_000, part.times_s[1] * 1_000_000)
        return all(
            selected is None or (selected[0] <= actual[1] and actual[0] <= selected[1])
            for selected, actual in ((self.rounds, part.rounds), (self.time_range_us, times_us))
        )

    def _read_latest_form(
        self, node: int, directory: Path, file: Journal | Part
    ) -> tuple[list[bytes], int]:
        """The node may have sealed or removed `file` since it was listed."""
        path = directory / file.format_name()
        try:
            if isinstance(file, Part):
                return _read_part(path, file)
            return _encode_journal(path, file.first_evaluation_index)
        except (FileNotFoundError, DamagedTraceError):
            if path.exists():
                raise
        for other in list_files(directory):
            if other.index == file.index and other != file:
                return self._read_latest_form(node, directory, other)
        self.report_gap(node, f"{path} was removed during this query")
        return [], file.first_evaluation_index


def _read_part(path: Path, part: Part) -> tuple[list[bytes], int]:
    reader = FrameReader(path)
    payloads = list(reader.iterate_payloads())
    if _find_end_index(payloads, part.first_evaluation_index) != part.end_evaluation_index:
        raise reader.build_error("is missing")
    return payloads, part.end_evaluation_index


def _encode_journal(path: Path, first_evaluation_index: int) -> tuple[list[bytes], int]:
    """Return the segments in their compact form, and the index of the next evaluation."""
    payloads = list(map(encode_segment, read_journal(FrameReader(path), first_evaluation_index)))
    path.stat()  # raises if the journal was sealed before it could be opened
    return payloads, _find_end_index(payloads, first_evaluation_index)


def _find_end_index(payloads: list[bytes], first_evaluation_index: int) -> int:
    if not payloads:
        return first_evaluation_index
    segment = _decode_payload(payloads[-1])
    return segment.first_evaluation_indexes.item(0) + len(segment.find_rows(Observation))


def _decode_payload(payload: bytes) -> Segment:
    return decode_segment(msgpack.decode(payload, type=StoredSegment))


def _add_window(segment: Segment) -> tuple[int, Segment]:
    observations = segment.list_entries(Observation)
    return (observations[0].round // SEGMENT_ROUND_COUNT if observations else 0), segment


def _join_segments(segments_by_node: dict[int, Segment]) -> Segment:
    row_counts, first_indexes = np.zeros((2, max(segments_by_node) + 1), np.int64)
    entries: dict[Entry, int] = {}
    indexes = []
    for node, segment in segments_by_node.items():
        row_counts[node] = len(segment.indexes)
        first_indexes[node] = segment.first_evaluation_indexes[0]
        new_indexes = [entries.setdefault(entry, len(entries)) for entry in segment.entries]
        indexes.append(np.array(new_indexes, np.int64)[segment.indexes])
    values = np.concatenate([segment.values for segment in segments_by_node.values()])
    return Segment(list(entries), row_counts, np.concatenate(indexes), values, first_indexes)
