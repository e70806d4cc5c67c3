"""Converts between JSON and a Python advisor's values. It needs only the standard library."""

from __future__ import annotations

import json
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any

from gact.advisors.api import Record


def decode_context(text: str | bytes) -> Record:
    context: Record = json.loads(text, object_hook=Record, parse_float=_parse_float)
    return context


def wrap_observation(table: dict[str, Any]) -> Record:
    """Make each object of a decoded observation a `Record`."""
    observation = Record(table)
    observation["leader_outcomes"] = list(map(Record, table["leader_outcomes"]))
    observation["clients"] = table["clients"] and Record(table["clients"])
    observation["nodes"] = Record(table["nodes"])
    return observation


def encode_hints(hints: object, round_number: int) -> list[bytes]:
    """Return valid JSON for each hint that an advisor returned."""
    if not (hints is None or isinstance(hints, Iterable)):
        raise TypeError(f"advise() returned {hints!r}; expected a dict, a list of dicts or None")
    return [
        _encode_hint(
            {"observed_round": round_number, **hint} if isinstance(hint, Mapping) else hint
        )
        for hint in ([hints] if isinstance(hints, (Mapping, str)) else hints or ())
    ]


def encode_answer(call_id: int, hints: object, round_number: int) -> bytes:
    return b'{"call_id":%d,"hints":[%b]}' % (call_id, b",".join(encode_hints(hints, round_number)))


def _encode_hint(hint: object) -> bytes:
    """A hint that JSON cannot hold, as with NaN, becomes a string, which the guard rejects."""
    try:
        with suppress(TypeError):
            # msgspec writes NaN as null, which would stand for an omitted value.
            if _encode_quickly is not None and b"null" not in (data := _encode_quickly(hint)):
                return data
        return _STRICT_ENCODER.encode(hint).encode()
    except (TypeError, ValueError):
        return json.dumps(ascii(hint)).encode()


def _convert_value(value: Any) -> Any:
    """Convert NumPy and PyTorch values. Anything else becomes text, which the guard rejects."""
    return value.tolist() if hasattr(value, "tolist") else repr(value)


def _convert_array(value: Any) -> Any:
    """Encode a NumPy matrix of integers from its flat values, because a list per row is slow."""
    if not hasattr(value, "tolist"):  # such as a subclass of `int`, which `json` encodes as one
        raise TypeError(f"msgspec cannot encode {type(value)}")
    np = sys.modules.get("numpy")
    is_matrix = np and type(value) is np.ndarray and value.ndim == 2 and value.size
    if not (np and is_matrix and value.dtype.kind in "iu"):
        return value.tolist()
    data = bytearray(msgspec.json.encode(value.ravel().tolist()))
    codes, width = np.frombuffer(data, np.uint8), value.shape[1]
    codes[(codes == ord(",")).nonzero()[0][width - 1 :: width]] = ord(";")
    return msgspec.Raw(b"[%b]" % bytes(data).replace(b";", b"],["))


_STRICT_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_value
)
# msgspec is three to ten times as fast, but only gact's own interpreter is sure to have it.
decode_json: Callable[[bytes], Any] = json.loads
_encode_quickly: Callable[[Any], bytes] | None = None
with suppress(ImportError):
    import msgspec

    decode_json = msgspec.json.decode
    _encode_quickly = msgspec.json.Encoder(enc_hook=_convert_array).encode


def _parse_float(text: str) -> float:
    """In the context, the largest float stands for infinity."""
    value = float(text)
    return value * float("inf") if abs(value) == sys.float_info.max else value
