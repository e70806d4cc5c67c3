"""`gact trace`."""

import re
import sys
from enum import StrEnum
from typing import Annotated

import typer

from gact.cli.options import TraceArgument
from gact.core.hint_fields import NUMBER_FIELDS
from gact.errors import InputError

TraceFormat = StrEnum("TraceFormat", "table jsonl parquet")
HintStatus = StrEnum("HintStatus", "applied rejected shadow_accepted superseded missing")

_NUMBER = r"([0-9]{1,12}(?:\.[0-9]{1,6})?)"
_RANGE = re.compile(rf"{_NUMBER}(?:(-){_NUMBER}?)?")
_TABLE_COLUMNS = (
    "node",
    "round",
    "time_us",
    "verdict",
    "rules",
    "mode",
    "mode_reason",
    *(field.name for field in NUMBER_FIELDS),
    "leader",
    "nominee",
    "excess_count",
    "hint",
)


def show_trace(
    directory: TraceArgument,
    node: Annotated[int | None, typer.Option(help="Only this node.")] = None,
    rounds: Annotated[str | None, typer.Option(metavar="A-B", help="Only these rounds.")] = None,
    time: Annotated[
        str | None, typer.Option(metavar="A-B", help="Only this time, in seconds.")
    ] = None,
    verdict: Annotated[HintStatus | None, typer.Option(help="Only this verdict.")] = None,
    control: Annotated[bool, typer.Option("--control", help="Read the control run.")] = False,
    output_format: Annotated[TraceFormat, typer.Option("--format")] = TraceFormat.table,
) -> None:
    """Print the guard's decisions.

    There is one row per hint per node, and one per evaluation with no hint.
    """
    from gact.cli.rows import open_trace, print_json_lines, print_table, report_truncated_answer
    from gact.trace.queries import select_decision_rows

    ranges = _parse_range("--rounds", rounds, 1), _parse_range("--time", time, 1_000_000)
    trace = open_trace(directory, control, node, *ranges)
    report_truncated_answer(trace.directory)
    rows = select_decision_rows(trace.segments, trace.default_guard_level, node, *ranges, verdict)
    if output_format is TraceFormat.table:
        print_table(rows, _TABLE_COLUMNS)
    elif output_format is TraceFormat.jsonl:
        print_json_lines(rows)
    elif sys.stdout.isatty():
        raise InputError("--format parquet writes binary data; redirect the output to a file")
    else:
        from gact.trace.parquet import write_decision_rows

        write_decision_rows(rows, sys.stdout.buffer)


def _parse_range(option: str, text: str | None, scale: int) -> tuple[int, int] | None:
    if text is None:
        return None
    if match := _RANGE.fullmatch(text):
        first = round(float(match[1]) * scale)
        last = round(float(match[3]) * scale) if match[3] else 2**62 if match[2] else first
        if first <= last:
            return first, last
    raise InputError(f"{option} {text!r}: expected an inclusive range A-B with A <= B, A- or A")
