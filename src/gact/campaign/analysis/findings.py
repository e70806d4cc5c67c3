"""The finding on each scenario, advisor and guard policy, pooled over its seeds.

journal/pooled-findings.md has the rules that were tried, with their error rates.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain, product
from math import ceil
from statistics import fmean
from typing import Any, NamedTuple

import polars as pl
from msgspec import Struct

from gact.campaign.analysis.effects import EffectGroup, build_group, group_outcomes
from gact.campaign.analysis.labels import Labels, build_labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.plan import FULL_GUARD
from gact.campaign.results import list_statuses
from gact.spec.experiment import ExperimentSpec
from gact.verdict.bounds import (
    compute_upper_bound,
    describe_bounds,
    find_weakest_bound,
    pool_bounds,
)
from gact.verdict.confirmation import (
    FORK_SURPLUS_PROBABILITY,
    PAIR_SURPLUS_PROBABILITY,
    compute_mean_bounds,
    compute_surplus_probability,
    is_mean_immaterial,
)
from gact.verdict.harms import format_value
from gact.verdict.measurements import StatisticKey, identify_statistic
from gact.verdict.metrics import build_metrics
from gact.verdict.results import (
    DIMENSIONS,
    Dimension,
    DimensionStatus,
    HarmBound,
    PairValues,
    Verdict,
)

MIN_SEED_COUNT = 3
STATUS_ORDER: tuple[DimensionStatus, ...] = (
    "harmed",
    "baseline_defect",
    "inconclusive",
    "unharmed",
    "not_checked",
)
_HARM_PROBABILITY = 0.01  # of a false harm in one finding; it is divided among the tests
_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("scenario", "advisor", "guard", "policy", "runtime", *DIMENSIONS), str),
    "is_pooled": bool,
    **dict.fromkeys(("seed_count", "experiment_count", "harmed_count"), int),
    **dict.fromkeys(("inconclusive_count", "untested_count"), int),
    "trial_count": int,
    **dict.fromkeys(("harm_probability_bound", "seed_harm_probability_bound"), float),
    "harmed_node_counts": pl.List(pl.Int64),
    **dict.fromkeys(("failed_promises", "pooled_harms"), str),
}


class Experiment(NamedTuple):
    spec: ExperimentSpec
    verdict: Verdict


class PooledHarm(Struct, frozen=True, kw_only=True):
    """A statistic that is materially and significantly worse over the seeds."""

    dimension: Dimension
    statistic: StatisticKey
    node_count: int | None  # None: all
    seed_count: int
    replicate_count: int
    advised: float  # geometric means, with the replicate pairs
    control: float

    @property
    def subject(self) -> str:
        metric, phase_s, table, *_ = self.statistic
        name = f"the mean {metric} of [[{table}]]" if table else metric
        return name + (f" from {phase_s[0]} s to {phase_s[1]} s" if phase_s else "")

    @property
    def description(self) -> str:
        nodes = f" with {self.node_count} nodes" if self.node_count else ""
        pairs = (
            f", including {self.replicate_count} replicate pairs" if self.replicate_count else ""
        )
        return (
            f"{self.subject} is {format_value(self.advised)} against the controls' "
            f"{format_value(self.control)} over {self.seed_count} seeds{nodes}{pairs}"
        )


class PooledStatuses(NamedTuple):
    statuses: dict[Dimension, DimensionStatus]
    harms: list[PooledHarm]
    is_pooled: bool  # False: `statuses` has the worst of the experiments' verdicts


class PooledFinding(Struct, frozen=True, kw_only=True, dict=True):
    key: dict[str, Any]  # guard, scenario, advisor, policy and runtime
    outcomes: list[ExperimentOutcome]
    decision: PooledStatuses  # never better than that of a node count
    decisions_by_node_count: dict[int, PooledStatuses]
    missing_result: str = ""  # names an experiment that has started, but lacks its result

    @cached_property
    def group(self) -> EffectGroup | None:
        """None if no experiment tested the advice."""
        tested = self._list_tested_outcomes()
        return build_group(self.key, tested) if tested else None

    @cached_property
    def bounds(self) -> list[HarmBound]:
        """Those of each episode and stratum, with the trials of all seeds and node counts.

        Experiments with one seed and node count share their trials' draws, so one of them counts.
        """
        shared: dict[object, list[HarmBound]] = defaultdict(list)
        for spec, verdict in self._list_tested_experiments():
            for bound in verdict.bounds:
                key = spec.seed, spec.cluster.node_count, bound.episode_s, bound.has_faulty_leader
                shared[key].append(bound)
        return pool_bounds(
            max(items, key=lambda bound: (bound.loss_count, -bound.trial_count))
            for items in shared.values()
        )

    @property
    def bound(self) -> HarmBound | None:
        return find_weakest_bound(self.bounds)

    @cached_property
    def seed_bound(self) -> float | None:
        """On the probability that another seed's first pair has a material loss anywhere.

        It is never below that of a node count, which may have fewer seeds than the others.
        """
        losses: dict[int | None, dict[int, bool]] = defaultdict(lambda: defaultdict(bool))
        for spec, verdict in self._list_tested_experiments():
            has_loss = any(
                (x.advised - x.threshold) * (x.threshold - x.control) > 0
                for x in verdict.statistics
            )
            if has_loss or (verdict.statistics and not verdict.invalid_reasons):
                for node_count in (None, spec.cluster.node_count):
                    losses[node_count][spec.seed] |= has_loss
        bounds = (compute_upper_bound(len(item), sum(item.values())) for item in losses.values())
        return max(bounds, default=None)

    def describe_bounds(self) -> str:
        if self.bound is None or self.seed_bound is None:
            return ""
        percent = ceil(round(100 * self.seed_bound, 2))
        return f"{describe_bounds(self.bounds)}; with each seed as one trial, {percent}%"

    def _list_tested_outcomes(self) -> list[ExperimentOutcome]:
        return [item for item in self.outcomes if not list_untested_reasons(item)]

    def _list_tested_experiments(self) -> list[Experiment]:
        return _list_experiments(self._list_tested_outcomes())

    @property
    def name(self) -> str:
        key = self.key
        parts = [f"{key['advisor']} in {key['scenario']}", key["runtime"]]
        parts += [f"guard {key['guard']}"] * self.is_ablation
        return ", ".join(parts + [f"policy {key['policy']}"] * (key["policy"] != "default"))

    @property
    def is_ablation(self) -> bool:
        return bool(self.key["guard"] != FULL_GUARD)

    @property
    def is_harmed(self) -> bool:
        return "harmed" in self.decision.statuses.values()

    @property
    def harmed_node_counts(self) -> list[int]:
        decisions = self.decisions_by_node_count.items()
        return [count for count, item in decisions if "harmed" in item.statuses.values()]

    def count_experiments(self, status: DimensionStatus) -> int:
        return sum(status in list_statuses(item.verdict) for item in self.outcomes if item.verdict)

    def list_failed_promises(self) -> list[str]:
        return sorted({name for item in self.outcomes for name in item.failed_promises})


def compute_findings(
    outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels] | None = None
) -> list[PooledFinding]:
    labels = labels or build_labels(outcome.experiment for outcome in outcomes)
    unfinished = [
        (labels[x.id]._asdict() | {"guard": x.guard_label, "runtime": x.runtime}, x.spec, outcome)
        for outcome in outcomes
        if outcome.status != "finished" and (x := outcome.experiment).spec
    ]
    findings = []
    for key, members in group_outcomes(outcomes, labels, ("scenario", "advisor")):
        decision, decisions_by_node_count = decide_experiments(_list_experiments(members))
        missing_result = ""
        # Harmful advice can prolong or end a job, so the other experiments do not represent these.
        for spec, outcome in ((spec, x) for own_key, spec, x in unfinished if own_key == key):
            parts = decision, decisions_by_node_count.get(spec.cluster.node_count, decision)
            for dimension, part in product(outcome.list_open_dimensions(), parts):
                if part.statuses[dimension] == "unharmed":
                    part.statuses[dimension] = "inconclusive"
                    missing_result = f"{outcome.experiment.id}: {outcome.error or 'it is pending'}"
        findings.append(
            PooledFinding(
                key=key,
                outcomes=members,
                decision=decision,
                decisions_by_node_count=decisions_by_node_count,
                missing_result=missing_result,
            )
        )
    return findings


def build_findings_table(outcomes: Sequence[ExperimentOutcome]) -> pl.DataFrame:
    rows = [
        {
            **finding.key,
            **finding.decision.statuses,
            "is_pooled": finding.decision.is_pooled,
            "seed_count": finding.group.seed_count if finding.group else 0,
            "experiment_count": len(finding.outcomes),
            "harmed_count": finding.count_experiments("harmed"),
            "inconclusive_count": finding.count_experiments("inconclusive"),
            "untested_count": sum(bool(list_untested_reasons(item)) for item in finding.outcomes),
            "trial_count": finding.bound.trial_count if finding.bound else None,
            "harm_probability_bound": finding.bound.upper_bound if finding.bound else None,
            "seed_harm_probability_bound": finding.seed_bound,
            "harmed_node_counts": finding.harmed_node_counts,
            "failed_promises": " ".join(finding.list_failed_promises()),
            "pooled_harms": "; ".join(harm.description for harm in finding.decision.harms),
        }
        for finding in compute_findings(outcomes)
    ]
    return pl.DataFrame(rows, schema=_SCHEMA)


def decide_experiments(
    experiments: Sequence[Experiment],
) -> tuple[PooledStatuses, dict[int, PooledStatuses]]:
    """Return the overall decision, and that of each node count.

    Node counts are also tested apart, so that the others cannot dilute a harm at one of them.
    """
    subsets: dict[int, list[Experiment]] = defaultdict(list)
    for item in sorted(experiments, key=lambda item: item.spec.cluster.node_count):
        subsets[item.spec.cluster.node_count].append(item)
    subset_count = 1 + sum(
        _count_seeds(item) >= MIN_SEED_COUNT and len(subsets) > 1 for item in subsets.values()
    )
    statistic_counts = (
        sum(item.recovery_indexes is None for item in verdict.statistics)
        for _, verdict in experiments
    )
    probability = _HARM_PROBABILITY / (subset_count * max(1, *statistic_counts))
    overall = _decide_subset(experiments, None, probability)
    if len(subsets) == 1:
        return overall, dict.fromkeys(subsets, overall)
    decisions = {count: _decide_subset(item, count, probability) for count, item in subsets.items()}
    parts = overall, *decisions.values()
    statuses = {name: _find_worst(part.statuses[name] for part in parts) for name in DIMENSIONS}
    harms = [harm for part in parts for harm in part.harms]
    return PooledStatuses(statuses, harms, overall.is_pooled), decisions


def _decide_subset(
    experiments: Sequence[Experiment], node_count: int | None, probability: float
) -> PooledStatuses:
    statuses, harms, is_pooled = {}, [], False
    for dimension in DIMENSIONS:
        own_statuses = [getattr(item.verdict, dimension) for item in experiments]
        usable = [item for item in experiments if _is_usable(item.verdict, dimension)]
        if _count_seeds(usable) < MIN_SEED_COUNT:
            statuses[dimension] = _find_worst(own_statuses)
            continue
        is_pooled = True
        results = list(_test_statistics(usable, dimension, node_count, probability))
        harms += [harm for _, harm in results if harm]
        # Pooling settles only the `inconclusive` of an experiment whose measurements it includes.
        # The advice may be what invalidated the others, so the usable ones do not represent them.
        kept = [
            status
            for status, item in zip(own_statuses, experiments, strict=True)
            if status != "inconclusive" or not _is_usable(item.verdict, dimension)
        ]
        statuses[dimension] = _find_worst(["unharmed", *kept, *(status for status, _ in results)])
    return PooledStatuses(statuses, harms, is_pooled)


def _is_usable(verdict: Verdict, dimension: Dimension) -> bool:
    """Return whether the verdict has valid measurements, whatever they decided."""
    if verdict.untested_reasons or all(item.dimension != dimension for item in verdict.statistics):
        return False
    reason = verdict.reasons.get(dimension)
    return reason is None or any(
        reason.startswith(item.description) for item in verdict.differences
    )


def _test_statistics(
    experiments: Sequence[Experiment],
    dimension: Dimension,
    node_count: int | None,
    probability: float,
) -> Iterator[tuple[DimensionStatus, PooledHarm | None]]:
    """Only a statistic that is material in some experiment can be so on average."""
    results: dict[StatisticKey, set[str]] = defaultdict(set)
    for experiment in experiments:
        for difference in experiment.verdict.differences:
            if difference.dimension == dimension:
                results[identify_statistic(difference)].add(difference.result)
    if not results:
        return
    spec, verdict = experiments[0]
    can_fork = all(item.verdict.fork_pair_count for item in experiments)
    surplus_probability = FORK_SURPLUS_PROBABILITY if can_fork else PAIR_SURPLUS_PROBABILITY
    metrics = build_metrics(verdict.thresholds or spec.verdict, spec)
    samples: dict[StatisticKey, dict[int, list[PairValues]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for experiment in experiments:
        for statistic, pair in _iterate_pairs(experiment.verdict):
            samples[statistic][experiment.spec.seed].append(pair)
    # A verdict stores replicate values only for a material difference, so a seed whose first pair
    # lacks a statistic is a biased sample of it. A control's lower bound shows no harm either.
    unbiased_samples = {
        (identify_statistic(item), experiment.spec.seed)
        for experiment in experiments
        for item in experiment.verdict.statistics
        if not item.is_censored
    }
    for statistic, own_results in results.items():
        metric = metrics[statistic[0]]
        # Experiments with one seed share their load, so a seed counts as one observation.
        pairs = [metric.average_pairs(items) for items in samples[statistic].values()]
        excesses = [metric.compute_excess(*pair) for pair in pairs]
        is_material = fmean(excesses) > 0
        log_ratios = [metric.compute_log_ratio(*pair) for pair in pairs]
        is_testable = len(pairs) >= MIN_SEED_COUNT
        # `probability` has no share for single recoveries, so only an experiment confirms those.
        may_be_harm = is_material and is_testable and statistic.recovery_indexes is None
        if may_be_harm and compute_mean_bounds(log_ratios, probability)[0] > 0:
            unbiased_ratios = [
                ratio
                for seed, ratio in zip(samples[statistic], log_ratios, strict=True)
                if (statistic, seed) in unbiased_samples
            ]
            if (
                len(unbiased_ratios) < MIN_SEED_COUNT
                or compute_mean_bounds(unbiased_ratios, probability)[0] <= 0
            ):
                yield "inconclusive", None
                continue
            advised, control = metric.average_pairs([PairValues(0, *pair) for pair in pairs])
            harm = PooledHarm(
                dimension=dimension,
                statistic=statistic,
                node_count=node_count,
                seed_count=len(pairs),
                replicate_count=sum(
                    len({x.index for x in items} - {0}) for items in samples[statistic].values()
                ),
                advised=advised,
                control=control,
            )
            yield "harmed", harm
            continue
        sign_probability = compute_surplus_probability(
            [*chain(*samples[statistic].values())], metric
        )
        is_cleared = is_testable and is_mean_immaterial(excesses)
        if "outlier" in own_results or (
            "undecided" in own_results
            and (not is_cleared or sign_probability < surplus_probability)
        ):
            yield "inconclusive", None


def _iterate_pairs(verdict: Verdict) -> Iterator[tuple[StatisticKey, PairValues]]:
    """Yield the screening pair's values, and those of the replicate pairs that followed it.

    Stalls last whole numbers of views, so the screening pairs of a few seeds can agree by chance.
    """
    differences = {identify_statistic(item): item for item in verdict.differences}
    for item in verdict.statistics:
        statistic = identify_statistic(item)
        difference = differences.get(statistic)
        is_attributed = difference is None or difference.result != "not_attributed"
        yield (
            statistic,
            PairValues(0, item.advised if is_attributed else item.control, item.control),
        )
    # `verdict.statistics` lacks a span, and a recovery that only replicate pairs compare.
    listed = set(map(identify_statistic, verdict.statistics))
    for statistic, difference in differences.items():
        if statistic not in listed and not difference.pair_index and difference.draw_index is None:
            yield statistic, PairValues(0, difference.advised, difference.control)
        yield from ((statistic, pair) for pair in difference.pairs)


def _list_experiments(outcomes: Iterable[ExperimentOutcome]) -> list[Experiment]:
    return [
        Experiment(item.experiment.spec, item.verdict)
        for item in outcomes
        if item.experiment.spec and item.verdict
    ]


def _count_seeds(experiments: Iterable[Experiment]) -> int:
    return len({item.spec.seed for item in experiments})


def _find_worst(statuses: Iterable[DimensionStatus]) -> DimensionStatus:
    return min(statuses, key=STATUS_ORDER.index)
