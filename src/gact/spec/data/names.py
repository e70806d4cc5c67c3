"""The words and units in the names of a data file's columns."""

import re
from collections.abc import Iterable, Mapping

UNITS_US = {"ns": 1e-3, "us": 1, "ms": 1e3, "s": 1e6, "min": 60e6, "h": 3600e6, "day": 86_400e6}
UNIT_WORDS = {
    word: words[0]
    for words in (
        ("ns", "nsec", "nano", "nanos", "nanosecond", "nanoseconds"),
        ("us", "\u00b5s", "\u03bcs", "usec", "micro", "micros", "microsecond", "microseconds"),
        ("ms", "msec", "milli", "millis", "millisecond", "milliseconds"),
        ("s", "sec", "secs", "second", "seconds"),
        ("min", "mins", "minute", "minutes"),
        ("h", "hr", "hrs", "hour", "hours"),
        ("day", "days"),
    )
    for word in words
}


def list_words(name: str) -> set[str]:
    """Split a name such as `RTT (ms)`, `time_s` or `requestCount`."""
    return set(re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower()))


def list_units(words: Iterable[str]) -> set[str]:
    return {UNIT_WORDS[word] for word in words if word in UNIT_WORDS}


def match_columns(names: Mapping[int, str], words: set[str]) -> list[int]:
    """Return the indexes of the names that have one of `words`."""
    return [index for index, name in names.items() if list_words(name) & words]
