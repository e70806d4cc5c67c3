"""The recorder of a standing cluster's node."""

import logging
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from gact.durable_files import rename_durably, sync_path
from gact.evidence.entries import (
    EPOCH_EVENT,
    CommittedBlock,
    Entry,
    Observation,
    RecordedEvent,
    RecordedOutcome,
)
from gact.evidence.frames import SIGNATURE, FrameReader
from gact.trace.journal import JournalFrame, JournalRecorder
from gact.trace.recorder import RECORD
from gact.trace.standing.end_marker import count_missing_bytes, get_marker_path, write_marker
from gact.trace.standing.files import (
    Journal,
    Part,
    get_node_directory,
    list_files,
    list_unindexed_journals,
    read_removal,
)
from gact.trace.standing.sealing import apply_retention, read_journal, seal_journals

_JOURNAL_BYTES = 1 << 20
_logger = logging.getLogger(__name__)


class StandingRecorder(JournalRecorder):
    """Starts a new journal after at most `journal_bytes`, and seals the old one in a thread."""

    def __init__(
        self,
        cluster_directory: Path,
        node: int,
        retention_bytes: int | None = None,
        journal_bytes: int = _JOURNAL_BYTES,
        guard_level: str = "full",
        epoch: int = 0,
    ) -> None:
        self._epoch_event = RecordedEvent(EPOCH_EVENT, epoch)
        self._guard_level = guard_level
        self._directory = get_node_directory(cluster_directory, node)
        self._retention_bytes = retention_bytes
        # The nodes of one host then seal at different times.
        self._max_bytes = journal_bytes - journal_bytes * (node % 32) // 64
        self._sealing_thread = ThreadPoolExecutor(1, "trace")
        self._directory.mkdir(parents=True, exist_ok=True)
        missing_bytes = count_missing_bytes(cluster_directory, node)
        marker_path = get_marker_path(cluster_directory, node)
        self._marker_descriptor = os.open(marker_path, os.O_WRONLY | os.O_CREAT, 0o644)
        for path in list_unindexed_journals(cluster_directory, node):
            rename_durably(path, self._directory / self._seal_last_journal().format_name())
        for path in (self._directory.parent, cluster_directory):
            sync_path(path)
        self._journal = self._find_open_journal() or self._seal_last_journal()
        super().__init__(self._directory / self._journal.format_name(), node, missing_bytes)
        self._evaluation_count = self._journal.first_evaluation_index + sum(
            len(segment.find_rows(Observation))
            for segment in read_journal(FrameReader(self._path), 0)
        )
        self._sealing_thread.submit(self._seal_closed_journals, self._journal.index)

    def record_entry(self, node: int, entry: Entry, value: int) -> None:
        """Evaluations store their level and commits their epoch, which a restart may change."""
        if type(entry) is RecordedOutcome:
            entry = replace(entry, guard_level=self._guard_level)
        elif type(entry) is CommittedBlock:
            super().record_entry(node, self._epoch_event, value)
        super().record_entry(node, entry, value)

    def flush(self) -> None:
        for _, index, _ in RECORD.iter_unpack(self._records):
            self._evaluation_count += type(self._entries[index]) is Observation
        super().flush()
        if self._size_bytes > self._max_bytes:
            self._start_next_journal()

    def close(self) -> None:
        try:
            super().close()
        finally:
            os.close(self._marker_descriptor)
            self._sealing_thread.shutdown()

    def _write_frame(self, frame: JournalFrame) -> None:
        super()._write_frame(frame)
        write_marker(self._marker_descriptor, self._journal, self._size_bytes)

    def _find_open_journal(self) -> Journal | None:
        """Return the last file if it is an empty journal, or one of the current format."""
        for file in list_files(self._directory)[-1:]:
            path = self._directory / file.format_name()
            if isinstance(file, Journal) and path.read_bytes()[: len(SIGNATURE)] in (
                b"",
                SIGNATURE,
            ):
                return file
        return None

    def _seal_last_journal(self) -> Journal:
        """Return the journal that follows all existing files."""
        seal_journals(self._directory)
        for file in list_files(self._directory)[-1:]:
            if isinstance(file, Part):
                return Journal(file.index + 1, file.end_evaluation_index)
        removal = read_removal(self._directory)
        return Journal(removal.part_count, removal.evaluation_count)

    def _start_next_journal(self) -> None:
        self.sync()
        self._journal = Journal(self._journal.index + 1, self._evaluation_count)
        self._path = self._directory / self._journal.format_name()
        # The descriptor number stays valid for a concurrent `sync`.
        descriptor = self._open_file()
        os.dup2(descriptor, self._descriptor, inheritable=False)
        os.close(descriptor)
        self._resume_chain()
        self._sealing_thread.submit(self._seal_closed_journals, self._journal.index)

    def _seal_closed_journals(self, open_index: int) -> None:
        try:
            seal_journals(self._directory, open_index)
            if self._retention_bytes is not None:
                apply_retention(self._directory, self._retention_bytes)
        except Exception:  # the journals stay readable, and the next call tries again
            _logger.exception("cannot seal the journals in %s", self._directory)
