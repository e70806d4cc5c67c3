"""A campaign's answer in one sentence, for the report and the terminal."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import Struct

from gact.campaign.analysis.findings import PooledFinding
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.report.formatting import format_count
from gact.verdict.results import DIMENSIONS, RARELY_ADVISED_FRACTION, Dimension

UNDECIDED_STATUSES = frozenset(("inconclusive", "baseline_defect"))


class Headline(Struct, frozen=True, kw_only=True):
    """It counts findings, or experiments if no finding has enough seeds to be pooled."""

    text: str
    has_failure: bool  # a harm or a failed promise
    noun: str
    count: int
    status_counts: dict[Dimension, Counter[str]]


class _Unit(NamedTuple):
    statuses: Mapping[Dimension, str]
    is_tested: bool
    advised_mode_fraction: float


def build_headlines(findings: Sequence[PooledFinding]) -> tuple[Headline, Headline | None]:
    """Return the primary headline, and that of the ablations unless they are all there is."""
    guarded = [item for item in findings if not item.is_ablation]
    reduced = [item for item in findings if item.is_ablation]
    ablation = _build_headline(reduced, "a reduced guard")
    if not guarded:
        return ablation, None
    return _build_headline(guarded, "the full guard"), ablation if reduced else None


def get_displayed_status(outcome: ExperimentOutcome, dimension: str) -> str:
    """An experiment that tested nothing is never presented as `unharmed`."""
    return _qualify_status(getattr(outcome.verdict, dimension), not list_untested_reasons(outcome))


def get_finding_status(finding: PooledFinding, dimension: Dimension) -> str:
    return _qualify_status(finding.decision.statuses[dimension], finding.group is not None)


def _qualify_status(status: str, is_tested: bool) -> str:
    return "untested" if status == "unharmed" and not is_tested else status


def _build_headline(findings: Sequence[PooledFinding], guard: str) -> Headline:
    outcomes = [outcome for finding in findings for outcome in finding.outcomes]
    experiments = units = list(map(_convert_outcome, outcomes))
    noun, scope = "experiment", f"{format_count(len(outcomes), 'experiment')} with {guard}"
    if any(finding.decision.is_pooled for finding in findings):
        units, noun = list(map(_convert_finding, findings)), "finding"
        scope = f"{format_count(len(findings), noun)} pooled from {scope}"

    def count_experiments(count: int) -> str:
        return str(count) if units is experiments else format_count(count, "experiment")

    harmed = [unit for unit in units if "harmed" in unit.statuses.values()]
    undecided_count = sum(unit.is_tested and _is_undecided(unit) for unit in units)
    decided = [unit for unit in units if unit.is_tested and not _is_undecided(unit)]
    untested_count = sum(not unit.is_tested for unit in experiments)
    clauses = [f"{count_experiments(untested_count)} tested nothing"] if untested_count else []
    names = sorted({name for finding in findings for name in finding.list_failed_promises()})
    failed_count = sum(item.verdict.has_failed_promise for item in outcomes if item.verdict)
    failure = f"promise{'s' * (len(names) > 1)} {_join_words(names)} failed in "
    if harmed:
        start = f"Advice harmed {_name_harmed_dimensions(harmed)} in {len(harmed)} of {scope}"
        start += f", and the {failure}{count_experiments(failed_count)}" if names else ""
    elif names:
        start = f"The {failure}{failed_count} of {format_count(len(outcomes), 'experiment')}"
        start += f" with {guard}"
    elif not units:
        start = "No experiment has finished"
    elif untested_count == len(experiments):
        start, clauses = f"No conclusion: {scope} tested nothing", []
    else:
        clauses += [f"{undecided_count} had no conclusion"] if undecided_count else []
        share = f"{len(decided)} of " if len(decided) < len(units) else ""
        start = f"No harm found in {share}{scope}"
        if not decided:
            start, clauses = f"Of {scope}, {' and '.join(clauses)}", []
        elif all(unit.advised_mode_fraction < RARELY_ADVISED_FRACTION for unit in decided):
            is_ever_advised = any(unit.advised_mode_fraction for unit in decided)
            start += f", but advice was {'rarely' if is_ever_advised else 'never'} in force"
    return Headline(
        text="; ".join([start, *clauses]) + ".",
        has_failure=bool(harmed or names),
        noun=noun,
        count=len(units),
        status_counts={name: Counter(unit.statuses[name] for unit in units) for name in DIMENSIONS},
    )


def _convert_outcome(outcome: ExperimentOutcome) -> _Unit:
    statuses = {name: get_displayed_status(outcome, name) for name in DIMENSIONS}
    fraction = outcome.verdict.advised.advised_mode_fraction if outcome.verdict else 0
    return _Unit(statuses, not list_untested_reasons(outcome), fraction)


def _convert_finding(finding: PooledFinding) -> _Unit:
    statuses = {name: get_finding_status(finding, name) for name in DIMENSIONS}
    group = finding.group
    return _Unit(statuses, group is not None, group.advised_mode_fraction if group else 0)


def _is_undecided(unit: _Unit) -> bool:
    return not UNDECIDED_STATUSES.isdisjoint(unit.statuses.values())


def _name_harmed_dimensions(units: Sequence[_Unit]) -> str:
    counts = Counter(
        name for name in DIMENSIONS for unit in units if unit.statuses[name] == "harmed"
    )
    return _join_words(counts, " and " if min(counts.values()) == len(units) else " or ")


def _join_words(words: Iterable[str], conjunction: str = " and ") -> str:
    return conjunction.join(", ".join(words).rsplit(", ", 1))
