"""The form of a data file inside a specification: a `data:` URL of Zstandard-compressed JSON.

Whatever stores, hashes or sends a specification thereby covers the data too.
"""

import re
from base64 import b64decode, b64encode
from typing import TypeVar

import msgspec
import zstandard

from gact.crypto.hashing import hash_bytes

_MEDIA_TYPE = "data:application/zstd;"
# Version 2 adds a digest of the keys with which the file was read.
_PREFIX = re.compile(rf"{_MEDIA_TYPE}version=(?:1|2;keys=(\w+));base64,")
_MAX_JSON_BYTES = 64 << 20
_ValueT = TypeVar("_ValueT")


def is_data_url(value: object) -> bool:
    return isinstance(value, str) and value.startswith(_MEDIA_TYPE)


def encode_data_url(value: object, keys_digest: str) -> str:
    data = b64encode(zstandard.compress(msgspec.json.encode(value))).decode()
    return f"{_MEDIA_TYPE}version=2;keys={keys_digest};base64,{data}"


def get_keys_digest(url: str) -> str | None:
    return match[1] if (match := _PREFIX.match(url)) else None


def decode_data_url(url: str, value_type: type[_ValueT], key: str) -> _ValueT:
    """Raise a ValueError that names `key`."""
    if not (match := _PREFIX.match(url)):
        raise ValueError(
            f"{key} = {url[:60]!r}: expected {_MEDIA_TYPE}..., which gact.load_experiment "
            "substitutes for a path"
        )
    try:
        reader = zstandard.ZstdDecompressor().stream_reader(b64decode(url[match.end() :]))
        return msgspec.json.decode(reader.read(_MAX_JSON_BYTES), type=value_type)
    except (ValueError, zstandard.ZstdError, msgspec.DecodeError) as error:
        raise ValueError(f"{key} has damaged embedded data: {error}") from None


def abbreviate_data_url(url: str) -> str:
    return f"<embedded data {hash_bytes(url.encode()).hex()[:12]}>"
