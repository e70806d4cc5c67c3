"""`gact client`: one put or get on a standing cluster."""

import os
import sys
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gact.errors import InputError
from gact.report.formatting import escape_controls

if TYPE_CHECKING:
    from gact.client.blocking import Client

_NOTICE_DELAY_S = 5
_DEFAULT_TIMEOUT_S = 60.0

app = typer.Typer(no_args_is_help=True, rich_markup_mode=None)
# A key or value may start with a dash, as a negative number does.
_DATA_ARGUMENTS = {"ignore_unknown_options": True, "help_option_names": ["--help"]}
# Both may also follow the subcommand, as the options of `gact cluster` do.
_DirectoryOption = Annotated[Path | None, typer.Option(help="The cluster directory. Required.")]
_TimeoutOption = Annotated[
    float | None,
    typer.Option(help=f"How long to wait for the answer. Default: {_DEFAULT_TIMEOUT_S:g}."),
]


@app.callback()
def handle_client_options(
    context: typer.Context,
    directory: _DirectoryOption = None,
    timeout_s: _TimeoutOption = None,
) -> None:
    """Put or get one key on a standing cluster, and verify the answer."""
    context.obj = (directory, timeout_s)


@app.command("put", context_settings=_DATA_ARGUMENTS)
def put_value(
    context: typer.Context,
    key: str,
    value: str,
    directory: _DirectoryOption = None,
    timeout_s: _TimeoutOption = None,
) -> None:
    """Store VALUE under KEY. Returns once the put is committed."""
    with _open_client(context, directory, timeout_s) as client:
        client.put(os.fsencode(key), os.fsencode(value))


@app.command("get", context_settings=_DATA_ARGUMENTS)
def print_value(
    context: typer.Context,
    key: str,
    directory: _DirectoryOption = None,
    timeout_s: _TimeoutOption = None,
) -> None:
    """Print the value of KEY. A key with no value prints nothing, not even a newline."""
    with _open_client(context, directory, timeout_s) as client:
        value = client.get(os.fsencode(key))
    if value is None:
        print(f"key {key!r} has no value", file=sys.stderr)
    elif sys.stdout.isatty():
        for line in value.decode(errors="backslashreplace").split("\n"):
            print(escape_controls(line))
    else:
        sys.stdout.buffer.write(value + b"\n")


def _open_client(
    context: typer.Context, directory: Path | None, timeout_s: float | None
) -> "Client":
    from gact.client.blocking import Client

    group_directory, group_timeout_s = context.obj
    directory = directory or group_directory
    if directory is None:
        raise InputError("missing option --directory; expected the directory of a standing cluster")
    if timeout_s is None:
        timeout_s = _DEFAULT_TIMEOUT_S if group_timeout_s is None else group_timeout_s
    notice = (
        f"no answer after {_NOTICE_DELAY_S} s; waiting up to --timeout-s {timeout_s:g}. "
        "`gact cluster status` shows whether the nodes are running."
    )
    timer = threading.Timer(_NOTICE_DELAY_S, typer.echo, [notice], {"err": True})
    context.call_on_close(timer.cancel)
    timer.start()
    return Client(directory, timeout_s=timeout_s)
