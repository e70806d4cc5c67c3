"""Registers the commands, and turns errors into a message and an exit status."""

import io
import logging
import os
import signal
import sys
import time
import traceback
from contextlib import suppress
from typing import Annotated, NoReturn

import typer

from gact.cli import (
    campaign,
    check,
    client,
    cluster,
    confirm,
    examples,
    explain,
    explore,
    export,
    log,
    prune,
    replay,
    report,
    run,
    search,
    trace,
    trend,
)
from gact.errors import GactError, RunError
from gact.report.formatting import escape_controls
from gact.runtime.ray_head import add_loss_handler, is_head_lost

_CLEAN_UP_TIMEOUT_S = 30

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
    context_settings={"help_option_names": ["-h", "--help"]},
)
app.command("run")(run.run_experiment_file)
app.command("campaign")(campaign.run_campaign_file)
app.command("status")(campaign.show_status)
app.command("replay")(replay.replay_experiment)
app.command("check")(check.check_experiment)
app.command("trace")(trace.show_trace)
app.command("log")(log.show_log)
app.command("report")(report.create_report)
app.command("compare")(report.compare_results)
app.command("trend")(trend.show_trend)
app.command("prune")(prune.prune_evidence)
app.command("search")(search.search_advice)
app.command("explain")(explain.explain_experiment)
app.command("confirm")(confirm.confirm_results)
app.command("export")(export.export_results)
app.command("explore")(explore.explore_schedules)
app.command("shrink")(explore.shrink_run)
app.command("examples")(examples.copy_examples)
app.command("node")(cluster.run_node)
app.add_typer(cluster.cluster_app, name="cluster")
app.add_typer(client.app, name="client")


@app.callback(invoke_without_command=True)
def handle_global_options(
    version: Annotated[bool, typer.Option("--version", help="Print the version.")] = False,
) -> None:
    """A testbed for Byzantine-tolerant consensus under guarded, untrusted advice.

    Exit status: 0 all promises held; 1 a promise failed, a replay differed or evidence changed;
    2 bad input; 3 the run could not be completed; 4 the data needs another version.
    """
    if version:
        from importlib import metadata

        print(f"gact {metadata.version('gact')}")
        raise typer.Exit


class _TerminalFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return escape_controls(super().format(record))


def _show_log_messages() -> None:
    handler, logger = logging.StreamHandler(), logging.getLogger("gact")
    handler.setFormatter(_TerminalFormatter())
    logger.addHandler(handler)
    logger.setLevel(logging.INFO)


def _run_command() -> None:
    try:
        app(prog_name="gact")
    except SystemExit as request:
        # Typer and Rich turn a closed pipe into status 1, which would read as a failed promise.
        if isinstance(request.__context__, BrokenPipeError):
            raise request.__context__ from None
        print(end="", flush=True)
        raise


def _open_closed_streams() -> None:
    """Otherwise the stream is None, and the next file that is opened takes its descriptor."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)  # the lowest free one
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, mode, errors="backslashreplace"))


def _configure_output() -> None:
    _open_closed_streams()
    if isinstance(getattr(sys.stdout, "buffer", None), io.RawIOBase):
        # With PYTHONUNBUFFERED, a partial write would drop the remaining bytes without an error.
        sys.stdout = os.fdopen(sys.stdout.fileno(), "w", 1, sys.stdout.encoding, closefd=False)
    if isinstance(sys.stdout, io.TextIOWrapper):  # cron may have an ASCII locale
        sys.stdout.reconfigure(errors="backslashreplace")


def _exit_with_error(message: str, exit_status: int) -> NoReturn:
    """A stream that cannot be written, here or at the last flush, must not change the status."""
    with suppress(OSError):
        print(message, end="", file=sys.stderr)
    for stream in filter(None, (sys.stdout, sys.stderr)):
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
    if is_head_lost():  # at its exit, the interpreter would wait for threads that Ray blocks
        os._exit(exit_status)
    sys.exit(exit_status)


def _exit_after_head_loss(error: RunError) -> None:
    """End a command that is blocked in Ray, and so cannot raise `error` itself."""
    time.sleep(_CLEAN_UP_TIMEOUT_S)
    _exit_with_error(f"gact: {error}\n", error.exit_status)


def _handle_hangup(signal_number: int, frame: object) -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # the terminal and the shell each send one
    signal.raise_signal(signal.SIGTERM)


def main() -> None:
    # SIGTERM runs the same clean-up as Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # `nohup` ignores it
        signal.signal(signal.SIGHUP, _handle_hangup)
    add_loss_handler(_exit_after_head_loss)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # no command uses its thread pool
    _configure_output()
    _show_log_messages()
    try:
        _run_command()
    except BrokenPipeError:  # the reader, such as `head`, has exited
        _exit_with_error("", 128 + signal.SIGPIPE)
    except (GactError, OSError) as error:
        exit_status = error.exit_status if isinstance(error, GactError) else RunError.exit_status
        _exit_with_error(f"gact: {escape_controls(str(error))}\n", exit_status)
    except Exception:
        # The interpreter's own exit status, 1, would read as a failed promise.
        _exit_with_error(traceback.format_exc(), RunError.exit_status)
