"""The checkers' own reading of a hint, which shares no code with the guard's decoder."""

import json
import re
from functools import lru_cache
from typing import Any

import numpy as np

from gact.core.hint_fields import HINT_FIELDS, NODE_LIST_FIELDS, NUMBER_FIELDS
from gact.core.hint_words import split_shape
from gact.evidence.entries import RecordedOutcome

MAX_ROUND = (1 << 40) - 1
DECODER_RULES = frozenset(("malformed", "unknown-field", "size"))

_DECODER = json.JSONDecoder(object_pairs_hook=tuple)
_ORIGINAL_SUFFIX = re.compile(rb"\n,[0-9]+,[0-9a-f]{32}\Z")  # of a shortened hint
_NULL = type(None)
_FIELD_TYPES: dict[str, tuple[type, ...]] = {
    "observed_round": (int,),
    "nodes": (str, int, list),
    **{field.name: (int, _NULL) for field in NUMBER_FIELDS},
    **{field.name: (list, _NULL) for field in NODE_LIST_FIELDS},
    "call_delay_ms": (int,),
    "call_age_ms": (int,),
}


@lru_cache(maxsize=4096)
def parse_hint(raw: bytes) -> dict[str, Any]:
    """Return the fields that are not null. The result is empty if `raw` is not a valid hint.

    A template lacks its per-node fields.
    """
    try:
        pairs = _DECODER.decode(_ORIGINAL_SUFFIX.sub(b"", split_shape(raw)[0]).decode())
        if type(pairs) is not tuple or not all(_is_valid_field(*pair) for pair in pairs):
            return {}
    except (ValueError, RecursionError):
        return {}
    hint = {name: value for name, value in dict(pairs).items() if value is not None}
    return hint if "observed_round" in hint else {}


def _is_valid_field(name: str, value: Any) -> bool:
    if type(value) not in _FIELD_TYPES.get(name, ()):
        return False
    if type(value) is str:
        return not any("\ud800" <= character <= "\udfff" for character in value)
    if name == "call_delay_ms":
        return bool(0 <= value < 2**31)
    if type(value) is list and value:
        return {*map(type, value)} == {int} and -(2**63) <= min(value) <= max(value) < 2**63
    return bool(-(2**63) <= (value or 0) < 2**63)


def get_observed_round(raw: bytes) -> int:
    """Return the hint's `observed_round` within 0 and MAX_ROUND, or 0 if it is malformed."""
    observed_round: int = parse_hint(raw).get("observed_round", 0)
    return min(max(observed_round, 0), MAX_ROUND)


def count_omitted_lines(raw: bytes) -> int:
    """The advisor host replaces the lines that it drops with a newline and their count."""
    count = raw[1:].partition(b"\n")[0]  # their packed text may follow
    return int(count) if raw[:1] == b"\n" and count.isdigit() else 0


def quote_hint(raw: bytes) -> str:
    return repr(raw[:200]).removeprefix("b")


def describe_illegal_hint(node: int, raw: bytes, problem: str) -> str:
    return f"node {node} accepted or held the hint {quote_hint(raw)}, but {problem}"


def describe_wrong_rejection(node: int, raw: bytes, rule: str) -> str:
    return f"node {node} rejected the hint {quote_hint(raw)}, but the rule {rule!r} does not match"


def holds_anywhere(condition: Any) -> bool:
    """`condition` is a boolean, or an array with one per evaluation."""
    return condition if type(condition) is bool else bool(np.count_nonzero(condition))


def holds_everywhere(condition: Any) -> bool:
    return condition if type(condition) is bool else np.count_nonzero(condition) == condition.size


def build_limited_hint(raw: bytes, outcome: RecordedOutcome) -> dict[str, Any]:
    """Return the hint `raw` with the values in force, or {} unless limits changed it."""
    return limit_hint(parse_hint(raw), outcome) if raw and outcome.list_advised_fields() else {}


def limit_hint(hint: dict[str, Any], outcome: RecordedOutcome) -> dict[str, Any]:
    """Like `build_limited_hint`, for an outcome with advice in force. Values may be arrays."""
    values = {item.name: getattr(outcome, item.name) for item in NUMBER_FIELDS if item.name in hint}
    limited = hint | values
    if len(peers := hint.get("peers", ())):
        del limited["peers"]
    if len(outcome.peers):
        limited["peers"] = (
            list(outcome.peers) if isinstance(outcome.peers, tuple) else outcome.peers
        )
    is_changed = any(holds_anywhere(value != hint[name]) for name, value in values.items())
    return limited if is_changed or not np.array_equal(peers, outcome.peers) else {}


def describe_limited_hint(node: int, hint: dict[str, Any], problem: str) -> str:
    values = ", ".join(f"{x.name} = {hint[x.name]}" for x in HINT_FIELDS if x.name in hint)
    return f"node {node} applies a hint that its limits have changed to {values}, but {problem}"
