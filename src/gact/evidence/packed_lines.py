"""The stored form of an advisor's excess lines: a Zstandard frame of a MessagePack array."""

import zstandard
from msgspec import msgpack

from gact.evidence.frames import DamagedTraceError

MAX_UNPACKED_BYTES = 1 << 18
_DECODER = msgpack.Decoder(list[bytes])


def pack_lines(lines: list[bytes], max_bytes: int) -> tuple[int, bytes]:
    """Return the length of a prefix of `lines` that fits into `max_bytes`, and its packed form."""
    count = len(lines)
    while count:
        content = msgpack.encode(lines[:count])
        ratio = MAX_UNPACKED_BYTES / len(content)
        if ratio >= 1:
            packed = zstandard.compress(content)
            if (ratio := max_bytes / len(packed)) >= 1:
                return count, packed
        count = int(count * min(ratio, 0.9))
    return 0, b""


def unpack_lines(packed: bytes) -> list[bytes]:
    try:
        if not 0 <= zstandard.frame_content_size(packed) <= MAX_UNPACKED_BYTES:
            raise ValueError(f"expected at most {MAX_UNPACKED_BYTES} bytes")
        return _DECODER.decode(zstandard.decompress(packed))
    except (ValueError, zstandard.ZstdError) as error:
        raise DamagedTraceError(f"cannot read an evaluation's excess_packs: {error}") from error
