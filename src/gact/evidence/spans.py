"""Stores the spans of a segment's blocks as columns, apart from the other fields of its entries."""

from collections.abc import Sequence
from itertools import accumulate, islice, pairwise
from operator import attrgetter

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.evidence.entries import CommittedBlock, Entry, RequestSpan
from gact.evidence.planes import pack_integers, unpack_integers


class StoredSpans(Struct, array_like=True):
    counts: list[int]  # per block
    digests: bytes  # concatenated
    digest_lengths: list[int]
    # Packed: the step in the session. Then, sorted by session: the first sequence minus the
    # previous last, the last sequence minus the first, and the command count.
    columns: tuple[bytes, bytes, bytes, bytes]


def extract_spans(entries: Sequence[Entry]) -> tuple[list[Entry], StoredSpans]:
    """Return `entries` without their spans, and the spans."""
    blocks = [entry for entry in entries if type(entry) is CommittedBlock]
    spans = [span for block in blocks for span in block.spans]
    digests = [span.last_digest for span in spans]
    sessions, firsts, lasts, command_counts = (
        np.fromiter(map(attrgetter(name), spans), np.int64, len(spans))
        for name in ("session", "first_sequence", "last_sequence", "command_count")
    )
    order = sessions.argsort(kind="stable")
    gaps = firsts[order]
    gaps[1:] -= lasts[order[:-1]]
    columns = (
        pack_integers(np.diff(sessions, prepend=0)),
        pack_integers(gaps),
        pack_integers((lasts - firsts)[order]),
        pack_integers(command_counts[order]),
    )
    return (
        [replace(entry, spans=()) if type(entry) is CommittedBlock else entry for entry in entries],
        StoredSpans(
            [len(block.spans) for block in blocks],
            b"".join(digests),
            list(map(len, digests)),
            columns,
        ),
    )


def restore_spans(entries: list[Entry], stored: StoredSpans) -> None:
    """Reverse `extract_spans`. Raise ValueError if `stored` is inconsistent."""
    if min(stored.counts, default=0) < 0 or sum(stored.counts) != len(stored.digest_lengths):
        raise ValueError(f"the span counts do not add up to {len(stored.digest_lengths)} digests")
    columns = np.zeros((len(stored.columns), sum(stored.counts)), np.int64)
    for planes, column in zip(stored.columns, columns, strict=True):
        unpack_integers(planes, column)
    session_steps, gaps, widths, command_counts = columns
    sessions, lasts = session_steps.cumsum(), (gaps + widths).cumsum()
    fields = np.empty((3, len(sessions)), np.int64)
    fields[:, sessions.argsort(kind="stable")] = lasts - widths, lasts, command_counts
    offsets = accumulate(stored.digest_lengths, initial=0)
    digests = [stored.digests[start:end] for start, end in pairwise(offsets)]
    spans = map(RequestSpan, sessions.tolist(), *fields.tolist(), digests)
    blocks = [(index, item) for index, item in enumerate(entries) if type(item) is CommittedBlock]
    for (index, block), count in zip(blocks, stored.counts, strict=True):
        entries[index] = replace(block, spans=tuple(islice(spans, count)))
