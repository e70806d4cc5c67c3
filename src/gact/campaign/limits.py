"""The keys of `[verdict]` that only add trials. A campaign continues if they ask for more."""

from msgspec.structs import replace

from gact.spec.experiment import ExperimentSpec, Runtime
from gact.verdict.assessment import count_max_pairs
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
    old, new = previous.verdict, current.verdict
    if (new.max_harm_probability or 1) > (old.max_harm_probability or 1):
        return "verdict.max_harm_probability rose"
    counts = [count_max_pairs(x, x.verdict, runtime, runtime == "sim") for x in (previous, current)]
    if 0 < counts[1] < counts[0]:
        return "verdict.max_replicate_count fell"
    return None


def has_other_limits(verdict: Verdict, spec: ExperimentSpec) -> bool:
    """Whether `verdict` must be decided again. A failed promise is final."""
    old, new = verdict.thresholds or spec.verdict, spec.verdict
    limits = [(item.max_replicate_count, item.max_harm_probability) for item in (old, new)]
    return limits[0] != limits[1] and not verdict.has_failed_promise
