"""Compares advisors, or guard policies, on the experiments that differ in nothing else."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from gact.campaign.analysis.effects import Arm, PooledEffect, compare_arms
from gact.campaign.analysis.labels import Labels, build_labels
from gact.campaign.analysis.untested import NO_ADVISOR, NO_CONTROL, list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.campaign.plan import PlannedExperiment
from gact.campaign.results import list_statuses
from gact.crypto.hashing import hash_bytes
from gact.errors import InputError
from gact.evidence.documents import Document
from gact.verdict.results import Verdict

DesignKind = Literal["advisor", "policy"]
_TRADE_OFF_METRICS = ("latency_mean_ms", "latency_p999_ms", "max_commit_gap_ms")


class Contrast(Struct, frozen=True, kw_only=True):
    design: str
    baseline: str
    context: str  # the policy that two advisors share, or the advisor that two policies share
    runtime: str
    scenario: str | None  # None: pooled over several
    pair_count: int
    harmed_counts: tuple[int, int]  # with the baseline, and with the design
    effects: dict[
        str, PooledEffect
    ]  # `advised` is the design's value, and `control` the baseline's


class Extreme(Struct, frozen=True):
    scenario: str
    advisor: str
    runtime: str
    effect: PooledEffect  # against the controls


class TradeOff(Struct, frozen=True, kw_only=True):
    """It covers all advice under the policy, also advice that no other policy faced."""

    policy: str
    advisors: list[str]
    experiment_count: int
    harmed_count: int
    failed_promises: list[str]
    best: dict[str, Extreme]  # by metric
    worst: dict[str, Extreme]


class DesignComparison(Document, kw_only=True):
    kind: DesignKind
    contrasts: list[Contrast]
    trade_offs: list[TradeOff]  # of policies
    unpaired_count: int  # the experiments that are in no contrast


class _Run(NamedTuple):
    scenario: str
    context: str
    seed: int
    verdict: Verdict


_Runs = dict[bytes, _Run]  # of one design, by a digest of all other settings


def read_all_outcomes(directories: Iterable[Path]) -> list[ExperimentOutcome]:
    """Make the ids unique across `directories`."""
    return [
        replace(item, experiment=replace(item.experiment, id=str(item.directory)))
        for directory in directories
        for item in read_outcomes(directory).outcomes
    ]


def describe_policy(experiment: PlannedExperiment, labels: Labels) -> str:
    return f"{experiment.guard_label}, {labels.policy}".removesuffix(", default")


def has_comparable_verdict(outcome: ExperimentOutcome) -> bool:
    """Return whether the advised run faced the advice and the faults that its labels name."""
    reasons = set(list_untested_reasons(outcome))
    return outcome.verdict is not None and reasons <= {NO_ADVISOR, NO_CONTROL}


def compare_designs(
    outcomes: Sequence[ExperimentOutcome], kind: DesignKind, baseline: str | None = None
) -> DesignComparison:
    """Compare each design with `baseline`, or with the first one that it can be paired with."""
    designs = _index_runs(outcomes, kind)
    names = list(designs)
    if baseline is not None and baseline not in names:
        raise InputError(f"--baseline {baseline!r}: expected one of {names}")
    contrasts: list[Contrast] = []
    paired: dict[str, _Runs] = defaultdict(dict)
    for index, name in enumerate(names):
        for reference in names[:index] if baseline is None else {baseline} - {name}:
            if keys := [key for key in designs[name] if key in designs[reference]]:
                pairs = [(designs[reference][key], designs[name][key]) for key in keys]
                contrasts += _iterate_contrasts(name, reference, pairs)
                for design in (reference, name):
                    paired[design] |= {key: designs[design][key] for key in keys}
                break
    return DesignComparison(
        kind=kind,
        contrasts=contrasts,
        trade_offs=[_build_trade_off(name, designs[name]) for name in paired if kind == "policy"],
        unpaired_count=len(outcomes) - sum(map(len, paired.values())),
    )


def _index_runs(outcomes: Sequence[ExperimentOutcome], kind: DesignKind) -> dict[str, _Runs]:
    labels = build_labels(outcome.experiment for outcome in outcomes)
    designs: dict[str, _Runs] = defaultdict(dict)
    for outcome in filter(has_comparable_verdict, outcomes):
        experiment, spec = outcome.experiment, outcome.experiment.spec
        if spec and outcome.verdict:
            label = labels[experiment.id]
            names = label.advisor, describe_policy(experiment, label)
            design, context = names if kind == "advisor" else names[::-1]
            settings = asdict(spec) | dict.fromkeys(("name", "advisor", "guard"))
            key = hash_bytes(msgspec.json.encode((experiment.runtime, context, settings)))
            designs[design].setdefault(
                key, _Run(label.scenario, context, spec.seed, outcome.verdict)
            )
    return designs


def _iterate_contrasts(
    design: str, baseline: str, pairs: Sequence[tuple[_Run, _Run]]
) -> Iterator[Contrast]:
    groups: dict[tuple[str, str, str | None], list[tuple[_Run, _Run]]] = defaultdict(list)
    for old, new in sorted(pairs, key=lambda pair: (pair[0].context, pair[0].verdict.runtime)):
        for scenario in (None, old.scenario):
            groups[old.context, old.verdict.runtime, scenario].append((old, new))
    for (context, runtime, scenario), members in groups.items():
        old_runs, new_runs = zip(*members, strict=True)
        if scenario is not None or len({run.scenario for run in old_runs}) > 1:
            yield Contrast(
                design=design,
                baseline=baseline,
                context=context,
                runtime=runtime,
                scenario=scenario,
                pair_count=len(members),
                harmed_counts=(_count_harmed(old_runs), _count_harmed(new_runs)),
                effects=compare_arms(
                    [
                        (old.seed, (new.verdict, "advised"), (old.verdict, "advised"))
                        for old, new in members
                    ]
                ),
            )


def _build_trade_off(policy: str, runs: _Runs) -> TradeOff:
    groups: dict[tuple[str, str, str], list[tuple[int, Arm, Arm]]] = defaultdict(list)
    for scenario, advisor, seed, verdict in runs.values():
        groups[scenario, advisor, verdict.runtime].append(
            (seed, (verdict, "advised"), (verdict, "control"))
        )
    extremes = [
        Extreme(*key, effect)
        for key, pairs in groups.items()
        for effect in compare_arms(pairs).values()
        if effect.metric.key in _TRADE_OFF_METRICS
    ]
    extremes.sort(key=lambda item: (item.effect.metric.key, item.effect.value))
    return TradeOff(
        policy=policy,
        advisors=sorted({run.context for run in runs.values()}),
        experiment_count=len(runs),
        harmed_count=_count_harmed(runs.values()),
        failed_promises=sorted(
            {name for run in runs.values() for name in run.verdict.list_failed_promises()}
        ),
        best={item.effect.metric.key: item for item in reversed(extremes)},
        worst={item.effect.metric.key: item for item in extremes},
    )


def _count_harmed(runs: Iterable[_Run]) -> int:
    return sum("harmed" in list_statuses(run.verdict) for run in runs)
