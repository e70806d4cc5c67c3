"""The genesis record. Set-up writes it, so a directory without one has lost its content."""

from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import Meta, Raw, Struct, msgpack

from gact.errors import VersionError
from gact.replication.records import DiskStatus
from gact.storage.files import Directory, Extent, replace_file
from gact.storage.frames import FrameReader, encode_frame

FORMAT_VERSION = 6
"""The version of all files in the directory. Earlier ones are read too: version 1 lacks the status
"old", the requests of version 2 lack stamps, the log's checksums of version 3 lack a key, the
blocks of version 4 take each snapshot at once, and version 5 keeps no replaced logs."""

GENESIS_NAME = "genesis"


class Genesis(Struct, frozen=True, array_like=True):
    identity: bytes
    marker_nonce: bytes
    status: DiskStatus
    first_required_segment: Annotated[int, Meta(ge=0)]  # earlier losses have been reported
    is_log_complete: bool = False  # of "old" data: no start has repaired a truncated log


_ENVELOPE_DECODER = msgpack.Decoder(tuple[int, Raw])


def write_genesis(directory: Directory, genesis: Genesis) -> None:
    replace_file(directory, GENESIS_NAME, [encode_frame((FORMAT_VERSION, genesis))])


def upgrade_genesis(directory: Directory, genesis: Genesis) -> None:
    """Store the current version, so that an earlier one does not take new records for damage."""
    if decode_version(directory.read_file(GENESIS_NAME)) < FORMAT_VERSION:
        write_genesis(directory, genesis)


def decode_version(content: Sequence[Extent]) -> int:
    """Return 0 if the file is damaged."""
    envelope = FrameReader(content).read_frame(_ENVELOPE_DECODER)
    return envelope[0] if envelope else 0


def read_genesis(directory: Directory) -> Genesis | None:
    return decode_genesis(directory.read_file(GENESIS_NAME))


def decode_genesis(content: Sequence[Extent]) -> Genesis | None:
    """Return None if the file is damaged."""
    envelope = FrameReader(content).read_frame(_ENVELOPE_DECODER)
    if envelope is None:
        return None
    version, body = envelope
    if not 1 <= version <= FORMAT_VERSION:
        raise VersionError(
            f"the data directory has format version {version}; "
            f"this version of gact reads 1 to {FORMAT_VERSION}"
        )
    try:
        return msgpack.decode(body, type=Genesis)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
