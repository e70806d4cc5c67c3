"""The keys of `[verdict]` that only add trials. A campaign continues if they ask for more."""

from msgspec.structs import replace

from gact.spec.experiment import ExperimentSpec, Runtime
from gact.verdict.assessment import MAX_PAIR_COUNTS
from gact.verdict.results import Verdict


def remove_limits(spec: ExperimentSpec) -> ExperimentSpec:
    """`max_replicate_count = 0` stays, because such a run has no forks."""
    count = 0 if spec.verdict.max_replicate_count == 0 else None
    verdict = replace(spec.verdict, max_replicate_count=count, max_harm_probability=None)
    return replace(spec, verdict=verdict)


def find_relaxed_limit(
    previous: ExperimentSpec, current: ExperimentSpec, runtime: Runtime
) -> str | None:
    """Return a key whose new value would discard trials, and with them perhaps a harm."""
    old, new, default_count = previous.verdict, current.verdict, MAX_PAIR_COUNTS[runtime]
    if (new.max_replicate_count or default_count) < (old.max_replicate_count or default_count):
        return "verdict.max_replicate_count fell"
    if (new.max_harm_probability or 1) > (old.max_harm_probability or 1):
        return "verdict.max_harm_probability rose"
    return None


def has_other_limits(verdict: Verdict, spec: ExperimentSpec) -> bool:
    """Whether `verdict` must be decided again. A failed promise is final."""
    old, new = verdict.thresholds or spec.verdict, spec.verdict
    limits = [(item.max_replicate_count, item.max_harm_probability) for item in (old, new)]
    return limits[0] != limits[1] and not verdict.has_failed_promise
