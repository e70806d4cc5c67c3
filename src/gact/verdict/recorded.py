"""A recorded violation or harm is a result, whatever happens to its experiment afterwards."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, Struct
from msgspec.structs import replace
from zstandard import ZstdError

from gact.checks.results import PromiseResult
from gact.errors import GactError
from gact.evidence.forks import list_trial_directories
from gact.evidence.layout import ARM_SUMMARY_FILE
from gact.evidence.manifest import read_replay_result
from gact.verdict.results import DIMENSIONS, Verdict
from gact.verdict.summary import read_compressed_json


class _StoredPromises(Struct):
    """The part of an `ArmSummary` or a `TrialSummary` that has the promises."""

    promises: dict[str, PromiseResult] = {}
    fork: "_StoredPromises | None" = None


def read_violations(run_directories: Iterable[Path]) -> dict[str, str]:
    """Return a violation of each promise that fails in one of the runs, or in its forks or replay.

    It reads only the stored summaries, so it needs no verdict. An absent run has no violation.
    """
    violations: dict[str, str] = {}
    for run in run_directories:
        for directory in (run, *list_trial_directories(run)):
            with suppress(OSError, ZstdError, DecodeError):
                stored = read_compressed_json(directory / ARM_SUMMARY_FILE, _StoredPromises)
                violations = list_violations((stored.fork or stored).promises) | violations
        with suppress(GactError):
            if (replay := read_replay_result(run)) and replay.difference:
                violations.setdefault("replay", replay.difference)
    return violations


def list_violations(promises: dict[str, PromiseResult]) -> dict[str, str]:
    """Return the first violation of each failed promise."""
    return {
        name: "; ".join(result.violations[:1])
        for name, result in promises.items()
        if result.status == "fail"
    }


def retain_findings(previous: Verdict | None, verdict: Verdict) -> Verdict:
    """Return `verdict` with the failed promises and harmed dimensions that only `previous` has."""
    if previous is None:
        return verdict
    lost = [x for x in DIMENSIONS if getattr(previous, x) == "harmed" != getattr(verdict, x)]
    harms = [harm for harm in previous.harms if harm.dimension in lost]
    harms += [harm for harm in verdict.harms if harm.dimension not in lost]
    return replace(
        verdict,
        **{str(dimension): "harmed" for dimension in lost},
        harms=tuple(harms),
        reasons={name: text for name, text in verdict.reasons.items() if name not in lost},
        promises=_retain_failures(previous.promises, verdict.promises),
        control_promises=_retain_failures(previous.control_promises, verdict.control_promises),
    )


def _retain_failures(
    previous: dict[str, PromiseResult], promises: dict[str, PromiseResult]
) -> dict[str, PromiseResult]:
    lost_names = list_violations(previous).keys() - list_violations(promises).keys()
    return promises | {name: result for name, result in previous.items() if name in lost_names}
