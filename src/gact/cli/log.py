"""`gact log`."""

from enum import StrEnum
from typing import Annotated

import typer

from gact.cli.options import TraceArgument

LogFormat = StrEnum("LogFormat", "table jsonl")


def show_log(
    directory: TraceArgument,
    node: Annotated[int | None, typer.Option(help="Only this node.")] = None,
    commands: Annotated[
        bool, typer.Option("--commands", help="One row per command of an experiment.")
    ] = False,
    control: Annotated[bool, typer.Option("--control", help="Read the control run.")] = False,
    output_format: Annotated[LogFormat, typer.Option("--format")] = LogFormat.table,
) -> None:
    """Print what each node committed: one row per block per node."""
    from gact.cli.log_rows import BlockRow, CommandRow, iterate_block_rows, iterate_command_rows
    from gact.cli.rows import open_trace, print_json_lines, print_table

    iterate_rows = iterate_command_rows if commands else iterate_block_rows
    rows = iterate_rows(open_trace(directory, control, node), node)
    if output_format is LogFormat.jsonl:
        print_json_lines(rows)
    else:
        print_table(rows, (CommandRow if commands else BlockRow).__struct_fields__)
