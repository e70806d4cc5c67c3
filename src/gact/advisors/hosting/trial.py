"""Starts an advisor once, to find a broken one before any experiment runs."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gact.advisors.context import build_context
from gact.advisors.hosting.blocking import BlockingCaller
from gact.advisors.status import (
    LOG_REFERENCE,
    STDERR_FILE,
    AdvisorProtocolError,
    AdvisorStartError,
    StatusTracker,
)
from gact.durable_files import open_unsynced_directory
from gact.evidence.advisor_status import ADVISOR_DIRECTORY
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.plugins.consent import require_consent

_logger = logging.getLogger(__name__)
_QUOTED_LINE_COUNT = 20
_STACK_HEADER = "Traceback (most recent call last):"  # it would read as a crash of gact


def try_advisor(spec: ExperimentSpec) -> None:
    """Raise GactError if an external advisor does not start.

    A standing cluster starts without the advice of a command that speaks the old protocol.
    """
    if spec.advisor.is_external:
        require_consent(spec.plugins)
        with open_trial_directory() as directory:
            tracker = StatusTracker(spec.advisor.kind, directory)
            context = build_context(spec, build_cluster_config(spec))
            try:
                BlockingCaller(spec.advisor, context, tracker, "sim").close()
            except AdvisorProtocolError as error:
                _logger.warning("warning: the nodes run without advice: %s", error)


@contextmanager
def open_trial_directory() -> Iterator[Path]:
    with open_unsynced_directory("gact-trial-") as directory:
        try:
            yield Path(directory)
        except AdvisorStartError as error:  # the log is deleted, so the message quotes its end
            path = Path(directory, ADVISOR_DIRECTORY, STDERR_FILE)
            lines = path.read_text(errors="replace").splitlines() if path.exists() else []
            lines = [line for line in lines if line != _STACK_HEADER]
            quoted = [f"\n  | {repr(line[:300])[1:-1]}" for line in lines[-_QUOTED_LINE_COUNT:]]
            message = str(error).replace(LOG_REFERENCE, "")
            raise AdvisorStartError(message + "".join(quoted if len(quoted) > 1 else ())) from None
