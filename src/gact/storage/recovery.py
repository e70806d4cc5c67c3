"""Reading a data directory after a crash, and repairing it. A crash during repair is harmless."""

import secrets
from collections.abc import Sequence
from functools import reduce

from msgspec import Struct
from msgspec.structs import replace

from gact.errors import InputError
from gact.replication.records import Checkpoint, DiskStatus, LogRecord, RecoveredState, SafetyRecord
from gact.storage.checkpoints import CHECKPOINT_NAME, read_checkpoint
from gact.storage.conflicts import CONFLICT_NAME, read_conflict
from gact.storage.disk import MIN_PADDING_BYTES
from gact.storage.files import TEMPORARY_SUFFIX, Directory, write_file
from gact.storage.genesis import (
    GENESIS_NAME,
    Genesis,
    read_genesis,
    upgrade_genesis,
    write_genesis,
)
from gact.storage.segments import (
    END_MARKER,
    SegmentScan,
    StartMarker,
    bind_frame,
    encode_marker,
    format_segment_name,
    is_interrupted_switch,
    list_segment_indexes,
    scan_segment,
)
from gact.storage.signing import SignedRounds

ACCEPTANCE_NAME = "accept-incomplete"  # the operator's, for one backup and not for later ones
MARKER_NONCE_BYTES = 12
_MAX_UNRECORDED_VOTE_COUNT = 4  # a crash explains one, and a damaged slot of the record another


class DiskRecovery(Struct, frozen=True):
    state: RecoveredState
    genesis: Genesis
    segments: dict[int, SegmentScan]  # by ascending index; never empty
    findings: list[str]  # one message per loss or repair
    rounds: SignedRounds  # of the directory and the signing record together


def recover_directory(
    directory: Directory,
    identity: bytes,
    signed: SignedRounds | None,
    may_be_abandoned: bool = False,
) -> DiskRecovery:
    """Return the readable content of `directory`, all of which is then on stable storage.

    A directory that is behind `signed`, the rounds of the signing record, has been rolled back.
    Without a readable record, nothing shows that it has not. With `may_be_abandoned`, one that is
    far ahead of `signed` raises InputError, because its certificates could replace the peers' log.
    """
    names = directory.list_files()
    genesis = read_genesis(directory) if GENESIS_NAME in names else None
    if genesis is not None and genesis.identity != identity:
        raise InputError(
            f"the data directory belongs to another node or cluster: its identity is "
            f"{genesis.identity.hex()!r}, expected {identity.hex()!r}"
        )
    stored = read_checkpoint(directory) if CHECKPOINT_NAME in names else None
    checkpoint, first_segment = (stored.checkpoint, stored.first_segment) if stored else (None, 0)
    indexes = list_segment_indexes(names)
    segments = {
        index: scan_segment(directory.read_file(format_segment_name(index)), index)
        for index in indexes
        if index >= first_segment
    }
    last_index = max(segments, default=0)
    if (
        genesis
        and last_index > genesis.first_required_segment
        and last_index - 1 in segments
        and is_interrupted_switch(segments[last_index - 1], segments[last_index])
        and not _has_damaged_synced_record(segments[last_index], last_index, genesis.marker_nonce)
    ):
        del segments[last_index]

    status: DiskStatus = "damaged" if GENESIS_NAME in names else "empty"
    if genesis is None:
        findings = [f"{GENESIS_NAME} is {'missing' if status == 'empty' else 'damaged'}"]
    else:
        first_required = max(first_segment, genesis.first_required_segment)
        findings = _find_log_damage(segments, first_required, genesis.marker_nonce)
    if stored and _lacks_checkpoint_vote(segments, stored.safety.voted_round):
        findings.append(f"{format_segment_name(max(segments) + 1)} is missing")
    if stored is None and CHECKPOINT_NAME in names:
        findings.append(f"{CHECKPOINT_NAME} is damaged")
    segments = segments or {first_segment: scan_segment((), first_segment)}
    records: list[LogRecord] = [stored.safety] if stored else []
    records += [record for scan in segments.values() for record in scan.records]
    if not findings and _lacks_snapshot(records, checkpoint):
        findings.append(f"{CHECKPOINT_NAME} is missing, or older than the log")
    safety_records = (record for record in records if isinstance(record, SafetyRecord))
    rounds = reduce(SignedRounds.add_record, safety_records, SignedRounds())
    all_rounds = rounds.merge(signed or rounds)
    if may_be_abandoned and signed and genesis and genesis.status == "intact":
        signed = _check_single_history(records, signed)
    is_current = signed is not None and all_rounds == rounds
    if genesis and genesis.status == "intact" and not findings and not is_current:
        status = "old"
        cause = f"older than the signing record's {signed}" if signed else "but no signing record"
        findings = [f"the data directory has {rounds}, {cause}"]

    has_end = has_padding(segments[max(segments)])
    if genesis is None or findings:
        # The repairs erase the evidence of the loss, so the status is stored first.
        nonce = genesis.marker_nonce if genesis else secrets.token_bytes(MARKER_NONCE_BYTES)
        is_old = status == "old"  # no segment is lost, so each one stays required
        first_required = genesis.first_required_segment if genesis and is_old else max(segments)
        genesis = Genesis(identity, nonce, status, first_required, is_old and has_end)
        write_genesis(directory, genesis)
    elif genesis.is_log_complete and not has_end:
        genesis = replace(genesis, is_log_complete=False)
        write_genesis(directory, genesis)
    else:
        upgrade_genesis(directory, genesis)
        # The checkpoint's rename must be durable before the segments that it replaces are removed.
        directory.sync()
    obsolete = [format_segment_name(index) for index in indexes if index not in segments]
    obsolete += [ACCEPTANCE_NAME, CHECKPOINT_NAME + TEMPORARY_SUFFIX]
    obsolete += [] if stored else [CHECKPOINT_NAME]
    conflict = ""
    if CONFLICT_NAME in names:
        conflict = read_conflict(directory, checkpoint.snapshot.height if checkpoint else 0)
        if not conflict:
            obsolete.append(CONFLICT_NAME)
            findings.append("dropped a conflict that version 0.4.0 may have reported falsely")
    for name in obsolete:
        if name in names:
            directory.remove_file(name)
    findings += _truncate_segments(directory, segments)
    directory.sync()

    state = RecoveredState(genesis.status, checkpoint, tuple(records), conflict=conflict)
    return DiskRecovery(state, genesis, segments, findings, all_rounds)


def has_padding(scan: SegmentScan) -> bool:
    return bool(scan.valid_bytes) and scan.remainder.startswith(bytes(MIN_PADDING_BYTES))


def has_unrecorded_votes(records: Sequence[LogRecord], signed: SignedRounds) -> bool:
    """Return whether `records` are too far ahead of `signed` to have been written beside it."""
    return _count_later_votes(records, signed) > _MAX_UNRECORDED_VOTE_COUNT


def _count_later_votes(records: Sequence[LogRecord], signed: SignedRounds) -> int:
    voted_rounds = {record.voted_round for record in records if isinstance(record, SafetyRecord)}
    return sum(item > signed.voted_round for item in voted_rounds)


def _check_single_history(records: list[LogRecord], signed: SignedRounds) -> SignedRounds | None:
    """Earlier versions restored a whole cluster within its epoch, and left two valid histories.

    They also gave an empty replacement a record without votes. Return None for it, else `signed`.
    """
    if not has_unrecorded_votes(records, signed):
        return signed
    if signed.voted_round:
        vote_count = _count_later_votes(records, signed)
        raise InputError(
            f"the data directory has {vote_count} votes that the signing record lacks, so it is of "
            "another history, or the record was restored. Nothing was changed. Stop every node and "
            "run `gact cluster recover`, or keep this data elsewhere and rejoin without it"
        )
    return None


def _find_log_damage(
    segments: dict[int, SegmentScan], first_required: int, marker_nonce: bytes
) -> list[str]:
    findings = []
    last_index = max([first_required, *segments])
    if sum(index >= first_required for index in segments) <= last_index - first_required:
        findings.append(f"a log segment from index {first_required} to {last_index} is missing")
    for index, scan in segments.items():
        is_incomplete = index < last_index and not scan.has_end_marker
        if is_incomplete or _has_damaged_synced_record(scan, index, marker_nonce):
            findings.append(
                f"{format_segment_name(index)} has a damaged synced record "
                f"at offset {scan.valid_bytes}"
            )
    return findings


def _has_damaged_synced_record(scan: SegmentScan, index: int, marker_nonce: bytes) -> bool:
    # If the first frame is damaged, the segment may have either version.
    keys = {scan.checksum_key, StartMarker(marker_nonce, index).derive_checksum_key()}
    markers = [bind_frame(encode_marker(marker_nonce, index), key) for key in keys]
    return any(marker.data in scan.remainder for marker in markers)


def find_missing_heights(records: Sequence[LogRecord], checkpoint: Checkpoint | None) -> set[int]:
    """A proposal is stored after its parent, or after a checkpoint that replaces the parent."""
    heights = {item.header.height for item in records if not isinstance(item, SafetyRecord)}
    min_height = checkpoint.snapshot.height + 1 if checkpoint else 1
    return {height - 1 for height in heights if height > min_height} - heights


def _lacks_snapshot(records: Sequence[LogRecord], checkpoint: Checkpoint | None) -> bool:
    """Return whether the log resumes after a snapshot that it names, but `checkpoint` is not."""
    headers = (item.header for item in records if not isinstance(item, SafetyRecord))
    snapshot_height = max((header.execution.snapshot_height for header in headers), default=0)
    return any(height <= snapshot_height for height in find_missing_heights(records, checkpoint))


def _lacks_checkpoint_vote(segments: dict[int, SegmentScan], voted_round: int) -> bool:
    """Return whether the last segment was ended before the checkpoint's vote in `voted_round`.

    The checkpoint's rounds would hide the loss of the next segment from the signing record.
    """
    if not segments or not segments[max(segments)].has_end_marker:
        return False
    records = (record for scan in segments.values() for record in scan.records)
    rounds = (record.voted_round for record in records if isinstance(record, SafetyRecord))
    return max(rounds, default=voted_round) < voted_round


def _truncate_segments(directory: Directory, segments: dict[int, SegmentScan]) -> list[str]:
    """Remove the invalid frames, and sync the last segment, whose tail may not be durable yet."""
    findings = []
    last_index = max(segments)
    for index, scan in segments.items():
        name = format_segment_name(index)
        if index == last_index:
            write_file(directory, name, (), scan.valid_bytes)
        elif not scan.has_end_marker:
            end_marker = bind_frame(END_MARKER, scan.checksum_key)
            write_file(directory, name, [end_marker], scan.valid_bytes)
        elif index == last_index - 1:  # its tail is written after the last segment's start marker
            write_file(directory, name, (), scan.valid_bytes + len(END_MARKER.data))
        if any(scan.remainder[:4]):  # padding reads as a frame of length 0
            findings.append(f"truncated {name} at offset {scan.valid_bytes}")
    return findings
