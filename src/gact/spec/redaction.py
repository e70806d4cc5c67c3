"""Keeps the values in a command line, any of which can be a credential, out of shared output."""

import re
from collections.abc import Sequence
from itertools import pairwise

from gact.spec.schema import parse_key

REDACTED = "<redacted>"
_FLAG = re.compile(r"(-[A-Za-z]|--|--[a-z]+(?:[-_][a-z]+)*)(=.*)?", re.DOTALL)
_SCRIPT = re.compile(r"[\w ./-]+\.(?:py|[mc]?js|ts|sh|rb|pl|R|jl|lua|jar)")
_MIN_QUOTED_LENGTH = 6  # a shorter value occurs in a message by chance


def is_argv_key(key: str) -> bool:
    """Whether the dotted `key` is `advisor.argv` or one of its entries."""
    return parse_key(key)[:2] == ("advisor", "argv")


def redact_argv(argv: Sequence[str]) -> tuple[str, ...]:
    """Retain the program, scripts, Python's `-m MODULE` and the names of flags."""
    redacted = list(argv[:1])
    for previous, argument in pairwise(argv):
        if flag := _FLAG.fullmatch(argument):
            redacted.append(f"{flag[1]}={REDACTED}" if flag[2] else argument)
        else:
            is_module = previous == "-m" and "python" in argv[0]
            redacted.append(argument if is_module or _SCRIPT.fullmatch(argument) else REDACTED)
    return tuple(redacted)


def redact_quotations(text: str, argv: Sequence[str]) -> str:
    """Replace the values that `redact_argv` omits, where `text` quotes them."""
    for argument, redacted in zip(argv, redact_argv(argv), strict=True):
        value = argument.removeprefix(redacted.removesuffix(REDACTED))
        for part in (value, *re.split(r"""[\s'"=]+""", value)):
            if len(part) >= _MIN_QUOTED_LENGTH and (part == value or not part.isalpha()):
                text = text.replace(part, REDACTED)
    return text
