"""Starts an advisor once, to find a broken one before any experiment runs."""

from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from msgspec.structs import replace

from gact.advisors.context import build_context
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.status import LOG_REFERENCE, STDERR_FILE, AdvisorStartError, StatusTracker
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.plugins.consent import require_consent

_QUOTED_LINE_COUNT = 20


def try_advisor(spec: ExperimentSpec) -> int:
    """Return an external advisor's memory in bytes after its setup, or raise AdvisorStartError."""
    if not spec.advisor.is_external:
        return 0
    require_consent(spec.plugins)
    with TemporaryDirectory(prefix="gact-trial-") as directory:
        tracker = StatusTracker(spec.advisor.kind, Path(directory))
        context = build_context(spec, build_cluster_config(spec))
        try:
            with closing(ExternalAdvisor(spec.advisor, context, tracker)) as advisor:
                return advisor.measure_memory_bytes()
        except AdvisorStartError as error:  # the log is deleted, so the message quotes its end
            lines = (tracker.directory / STDERR_FILE).read_text(errors="replace").splitlines()
            quoted = [f"\n  | {repr(line[:300])[1:-1]}" for line in lines[-_QUOTED_LINE_COUNT:]]
            message = str(error).replace(LOG_REFERENCE, "")
            raise AdvisorStartError(message + "".join(quoted if len(quoted) > 1 else ())) from None


def get_trial_key(advisor: AdvisorSpec) -> bytes:
    """Return a value that is equal for the experiments that share one trial."""
    advisor = replace(advisor, seed=None, latency=None)
    return msgspec.json.encode(advisor, order="deterministic")
