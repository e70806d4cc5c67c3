"""The words and units in the names of a data file's columns."""

import re
from collections.abc import Iterable, Mapping
from unicodedata import normalize

UNITS_US = {"ns": 1e-3, "us": 1, "ms": 1e3, "s": 1e6, "min": 60e6, "h": 3600e6, "day": 86_400e6}
UNIT_WORDS = {
    word: words[0]
    for words in (
        ("ns", "nsec", "nsecs", "nano", "nanos", "nanosecond", "nanoseconds"),
        ("us", "usec", "usecs", "micro", "micros", "microsecond", "microseconds"),
        ("ms", "msec", "msecs", "milli", "millis", "millisecond", "milliseconds"),
        ("s", "sec", "secs", "second", "seconds"),
        ("min", "mins", "minute", "minutes"),
        ("h", "hr", "hrs", "hour", "hours"),
        ("day", "days"),
    )
    for word in words
}
# Such as "mS", "uSec" or "Milli-Seconds", which is one word.
_PREFIXED_UNIT = re.compile(
    r"(?:(?<![A-Za-z])|(?<=[a-z])(?=[MUN]))"
    r"(?i:([mun]|milli|micro|nano)[ ._-]?(s|secs?|seconds?))(?![a-z]|(?<=[A-Z])[A-Z])"
)


def normalize_name(cell: str) -> str:
    return normalize("NFC", " ".join(cell.split()))


def list_words(name: str) -> set[str]:
    """Split a name such as `RTT (ms)`, `time_s` or `requestCount`."""
    name = _PREFIXED_UNIT.sub(_join_unit, re.sub("[\u00b5\u03bc]", "u", name))
    return set(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower()))


def _join_unit(match: re.Match[str]) -> str:
    return f" {match[1]}{match[2]} ".lower()


def list_units(words: Iterable[str]) -> set[str]:
    return {UNIT_WORDS[word] for word in words if word in UNIT_WORDS}


def match_columns(names: Mapping[int, str], words: set[str]) -> list[int]:
    """Return the indexes of the names that have one of `words`."""
    return [index for index, name in names.items() if list_words(name) & words]
