"""Keeps a recorded violation or harm in the exit status of a command that then fails."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from gact.errors import GactError, InputError
from gact.report.formatting import escape_controls


@contextmanager
def report_recorded_failures(list_failures: Callable[[], list[str]]) -> Iterator[None]:
    """After an error, exit with 1 if `list_failures` returns any. Bad input has run nothing."""
    try:
        yield
    except InputError:
        raise
    except (GactError, OSError) as error:
        from gact.cli.gate import exit_on_failures

        failures = []
        with suppress(GactError, OSError):
            failures = list_failures()
        if failures:
            print(escape_controls(f"gact: {error}"), file=sys.stderr)
        exit_on_failures(failures)
        raise
