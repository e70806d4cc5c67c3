"""Removes the parts of a policy that its harm does not need."""

from collections.abc import Callable, Iterator, Sequence
from math import log
from typing import get_args

from msgspec.structs import replace

from gact.search.evaluation import Pair
from gact.spec.advisor import AdvisorSpec, HintField, PhaseSpec, SelectionSpec
from gact.spec.experiment import ExperimentSpec

# Of the logarithm of the harm ratio.
_RELATIVE_TOLERANCE = 0.02
_MIN_TOLERANCE = 0.004
Phases = tuple[PhaseSpec, ...]


def retains_harm(harm_ratio: float, original_ratio: float) -> bool:
    tolerance = max(_RELATIVE_TOLERANCE * log(original_ratio), _MIN_TOLERANCE)
    return log(original_ratio / harm_ratio) <= tolerance


def simplify_advisor(
    pair: Pair, evaluate_experiments: Callable[[Sequence[ExperimentSpec]], list[Pair]]
) -> AdvisorSpec:
    """Repeat the most harmful single removal while it keeps the harm and any failed promise."""
    best_ratio = pair.harm_ratio
    while True:
        spec = pair.spec
        variants = [
            replace(spec, advisor=replace(spec.advisor, phases=phases))
            for phases in dict.fromkeys(_iterate_removals(spec.advisor.phases))
            if phases != spec.advisor.phases
        ]
        sufficient = [
            item
            for item in evaluate_experiments(variants)
            if item.has_advised_violation
            or (not pair.has_advised_violation and retains_harm(item.harm_ratio, best_ratio))
        ]
        if not sufficient:
            return spec.advisor
        pair = max(sufficient, key=lambda item: (item.has_advised_violation, item.harm_ratio))
        best_ratio = max(best_ratio, pair.harm_ratio)


def _iterate_removals(phases: Phases) -> Iterator[Phases]:
    """Yield the larger removals first: the first of equally harmful ones is chosen."""
    if len(phases) > 2:  # the neutral phase and one other remain
        yield from (phases[:index] + phases[index + 1 :] for index in range(1, len(phases)))
    for field in get_args(HintField):
        yield tuple(replace(phase, **{field: None}) for phase in phases)
    for index, phase in enumerate(phases):
        for variant in _iterate_phase_removals(phase):
            yield (*phases[:index], variant, *phases[index + 1 :])


def _iterate_phase_removals(phase: PhaseSpec) -> Iterator[PhaseSpec]:
    timing_keys = ("when", "when_mode", "period_round_count", "pattern", "fault_margin_s", "lead_s")
    yield replace(phase, **{key: getattr(PhaseSpec(), key) for key in timing_keys})
    for key in ("select", *get_args(HintField)):
        yield replace(phase, **{key: None})
        if isinstance(selection := getattr(phase, key), SelectionSpec):
            for detail in ("count", "near_region", "rotation_round_count"):
                yield replace(phase, **{key: replace(selection, **{detail: None})})
