"""Formats quantities and untrusted text for people to read."""

from collections.abc import Sequence

_MIN_FACTOR_PERCENT = 200


def escape_controls(text: str) -> str:
    """Replace each non-printable character other than a newline with its escape sequence."""
    return "".join(
        character if character.isprintable() or character == "\n" else ascii(character)[1:-1]
        for character in text
    )


def escape_line(text: str) -> str:
    """Also escape newlines, so that a name cannot add a line to the output."""
    return escape_controls(text).replace("\n", "\\n")


def format_duration(duration_s: float) -> str:
    minutes, seconds = divmod(round(duration_s), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours} h {minutes:02} min"
    return f"{minutes} min {seconds:02} s".removesuffix(" 00 s") if minutes else f"{seconds} s"


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 4):.3g}"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_bound(is_open: bool, is_control_open: bool = False) -> str:
    """Return the prefix of a value, or of a ratio, in which a time is only a lower bound."""
    if is_control_open:
        return "~" if is_open else "\N{LESS-THAN OR EQUAL TO}"
    return "\N{GREATER-THAN OR EQUAL TO}" if is_open else ""


def format_ratio(ratio: float) -> str:
    return format_change(100 * (ratio - 1))


def format_ratios(ratios: Sequence[float]) -> list[str]:
    """Use one unit, which the first ratio selects."""
    if 100 * (ratios[0] - 1) >= _MIN_FACTOR_PERCENT:
        return list(map(_format_factor, ratios))
    return [_format_percent(100 * (ratio - 1)) for ratio in ratios]


def format_change(percent: float) -> str:
    """Write a large increase as a factor."""
    if percent >= _MIN_FACTOR_PERCENT:
        return _format_factor(1 + percent / 100)
    return _format_percent(percent)


def _format_factor(ratio: float) -> str:
    return ("over 10,000" if ratio > 10_000 else format_number(ratio)) + "\N{MULTIPLICATION SIGN}"


def _format_percent(percent: float) -> str:
    if percent >= 1e6:
        return "over +1,000,000%"
    if abs(percent) < 0.05:
        return "0%"
    return f"{percent:+.1f}%" if abs(percent) < 9.95 else f"{percent:+,.0f}%"
