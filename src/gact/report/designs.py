"""Compares advisors, guard policies or a key's values on otherwise equal experiments."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.analysis.effects import (
    METRICS,
    Arm,
    ArmValues,
    PooledEffect,
    compare_arms,
    pool_pairs,
)
from gact.campaign.analysis.labels import (
    Labels,
    build_labels,
    remove_design,
    select_advisor_settings,
)
from gact.campaign.analysis.untested import (
    NO_ADVISOR,
    NO_CONTROL,
    NO_CONTROL_COMMITS,
    list_untested_reasons,
)
from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.campaign.plan import PlannedExperiment
from gact.campaign.results import list_statuses
from gact.crypto.hashing import hash_bytes
from gact.errors import InputError
from gact.evidence.documents import Document, hash_table, read_document
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY
from gact.search.results import (
    CODE_INPUT,
    IDENTITY_FILE,
    SUMMARY_FILE,
    SearchIdentity,
    SearchSummary,
)
from gact.spec.data.urls import abbreviate_data_url, is_data_url
from gact.spec.overrides import flatten_table
from gact.verdict.caveats import CONTROL_COLLAPSES
from gact.verdict.results import Verdict

DesignKind = str  # "advisor", "policy", or a dotted key of the experiment file
_BASELINE_PREFIX = "cluster."  # of the keys that set the protocol without advice
_MAX_SELECTABLE_BASELINE_COUNT = 16  # each adds up to one pair per experiment
TRADE_OFF_METRICS = ("latency_mean_ms", "latency_p999_ms", "max_commit_gap_ms")


class Contrast(Struct, frozen=True, kw_only=True):
    design: str
    baseline: str
    context: str  # what the two designs share; see `DesignComparison.context_kind`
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
    """It covers all advice and searches under the policy, also those that no other policy faced."""

    policy: str
    advisors: list[str]
    experiment_count: int
    harmed_count: int
    failed_promises: list[str]
    best: dict[str, Extreme]  # by metric
    worst: dict[str, Extreme]


class DesignComparison(Document, kw_only=True):
    format_version: int = 3
    kind: DesignKind
    contrasts: list[Contrast]
    trade_offs: list[TradeOff]  # of policies
    unpaired_count: int  # the experiments that are in no contrast
    version_count: int  # of gact's code; both runs of a pair have the same version

    @property
    def context_kind(self) -> str:
        kinds = {"advisor": "policy", "policy": "advisor", "guard": "advisor", "plugins": "advisor"}
        return kinds.get(self.kind.partition(".")[0], "advisor and policy")


class _Run(NamedTuple):
    scenario: str
    context: str
    seed: int
    verdict: Verdict


_RunKey = tuple[bytes, int | None, int]  # the other settings' digest, `advisor.seed`, repetition
_Runs = dict[_RunKey, _Run]  # of one design


def compare_design_directories(
    directories: Sequence[Path], kind: DesignKind, baseline: str | None
) -> DesignComparison:
    """Pool the runs, campaigns and finished searches in `directories`."""
    searches = {
        directory: read_document(directory / SUMMARY_FILE, SearchSummary)
        for directory in directories
        if (directory / IDENTITY_FILE).exists()
    }
    outcomes = _read_distinct_outcomes([path for path in directories if path not in searches])
    versions = {hash_table(outcome.code_digest) for outcome in outcomes} | {
        read_document(directory / IDENTITY_FILE, SearchIdentity).digests.get(CODE_INPUT)
        for directory in searches
    }
    return replace(compare_designs(outcomes, kind, baseline, searches), version_count=len(versions))


def _read_distinct_outcomes(directories: Sequence[Path]) -> list[ExperimentOutcome]:
    """An experiment counts once, even if it is also given by itself or as a copy.

    The digest of a run covers its wall times, so it differs between repetitions.
    """
    outcomes: dict[str | Path, list[tuple[bool, bool, ExperimentOutcome]]] = defaultdict(list)
    for outcome_set in map(read_outcomes, directories):
        for item in outcome_set.outcomes:
            digests = item.verdict.evidence_digests if item.verdict else {}
            key = digests.get(ADVISED_DIRECTORY) or item.directory.resolve()
            outcomes[key].append((CONTROL_DIRECTORY in digests, outcome_set.is_campaign, item))
    # A copy may predate the control, and only a campaign has the labels.
    selected = (max(copies, key=lambda copy: copy[:2])[2] for copies in outcomes.values())
    return [
        replace(item, experiment=replace(item.experiment, id=str(item.directory)))  # a unique id
        for item in selected
    ]


def describe_policy(experiment: PlannedExperiment, labels: Labels) -> str:
    return f"{experiment.guard_label}, {labels.policy}".removesuffix(", default")


def has_comparable_verdict(outcome: ExperimentOutcome, has_same_control: bool) -> bool:
    """Return whether the advised run faced the advice and the faults that its labels name.

    Unless its counterpart `has_same_control`, a collapse of the control is a result to compare.
    """
    reasons = {reason.partition(":")[0] for reason in list_untested_reasons(outcome)}
    if not has_same_control:
        reasons -= {*CONTROL_COLLAPSES, NO_CONTROL_COMMITS}
    return outcome.verdict is not None and reasons <= {NO_ADVISOR, NO_CONTROL}


def compare_designs(
    outcomes: Sequence[ExperimentOutcome],
    kind: DesignKind,
    baseline: str | None = None,
    searches: Mapping[Path, SearchSummary] = {},
) -> DesignComparison:
    """Compare each design with `baseline`, or with the first one that it can be paired with.

    The winner of each of `searches`, by directory, is a candidate for its policy's worst advice.
    """
    if kind.startswith("advisor.argv"):
        raise InputError(
            f"--by {kind} would print arguments that may be secret; expected --by advisor"
        )
    winners = [
        PlannedExperiment(id=str(path), name=item.worst.name, runtime="sim", spec=item.worst)
        for path, item in searches.items()
    ]
    labels = build_labels([*(outcome.experiment for outcome in outcomes), *winners])
    designs = _index_runs(outcomes, labels, kind)
    policy_searches: dict[str, list[SearchSummary]] = {name: [] for name in designs}
    for winner, search in zip(winners, searches.values(), strict=True):
        policy = describe_policy(winner, labels[winner.id])
        if kind != "policy" or policy not in designs:
            raise InputError(
                f"{winner.id} is a search under the policy {policy!r}; expected --by policy, and "
                "finished experiments under that policy"
            )
        if search.metric not in TRADE_OFF_METRICS:
            raise InputError(
                f"{winner.id} is a search for {search.metric}; expected one of "
                f"{', '.join(TRADE_OFF_METRICS)}"
            )
        policy_searches[policy].append(search)
    names = list(designs)
    if f"{kind} = {baseline}" in names:
        baseline = f"{kind} = {baseline}"
    if baseline is not None and baseline not in names:
        raise InputError(f"--baseline {baseline!r}: expected one of {names}")
    contrasts, paired_count = _list_contrasts(designs, baseline)
    failures: dict[str, set[str]] = defaultdict(set)  # by policy, also of untested experiments
    for outcome in outcomes:
        if promises := outcome.failed_promises:
            experiment = outcome.experiment
            failures[describe_policy(experiment, labels[experiment.id])].update(promises)
    return DesignComparison(
        kind=kind,
        contrasts=contrasts,
        trade_offs=[
            _build_trade_off(
                name, designs.get(name, {}), policy_searches.get(name, []), failures[name]
            )
            for name in dict.fromkeys([*designs, *failures])
            if kind == "policy"
        ],
        unpaired_count=len(outcomes) - paired_count,
        version_count=len({outcome.code_digest for outcome in outcomes}),
    )


def list_baseline_keys(outcomes: Sequence[ExperimentOutcome]) -> list[str]:
    """Return the swept settings of the protocol. Effects are pooled across node counts instead."""
    keys = {key for outcome in outcomes for key in outcome.experiment.parameters}
    return sorted(x for x in keys - {"cluster.node_count"} if x.startswith(_BASELINE_PREFIX))


def list_contrasts_by_baseline(
    outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels], kind: DesignKind
) -> dict[str, list[Contrast]]:
    """Cover the first `_MAX_SELECTABLE_BASELINE_COUNT` designs that have a counterpart."""
    designs = _index_runs(outcomes, labels, kind)
    results = ((name, _list_contrasts(designs, name)[0]) for name in designs)
    return dict(islice((item for item in results if item[1]), _MAX_SELECTABLE_BASELINE_COUNT))


def _list_contrasts(designs: dict[str, _Runs], baseline: str | None) -> tuple[list[Contrast], int]:
    """Also return the number of runs that are in a pair."""
    names, contrasts = list(designs), list[Contrast]()
    paired: set[tuple[str, _RunKey]] = set()
    for index, name in enumerate(names):
        for reference in names[:index] if baseline is None else {baseline} - {name}:
            if keys := _pair_keys(designs[reference], designs[name]):
                pairs = [(designs[reference][old], designs[name][new]) for old, new in keys]
                contrasts += _iterate_contrasts(name, reference, pairs)
                for old, new in keys:
                    paired |= {(reference, old), (name, new)}
                break
    return contrasts, len(paired)


def _index_runs(
    outcomes: Sequence[ExperimentOutcome], labels: dict[str, Labels], kind: DesignKind
) -> dict[str, _Runs]:
    designs: dict[str, _Runs] = defaultdict(dict)
    counts: Counter[tuple[str, bytes, int | None]] = Counter()
    for outcome in outcomes:
        experiment, spec = outcome.experiment, outcome.experiment.spec
        if spec and outcome.verdict and has_comparable_verdict(outcome, kind == "advisor"):
            label = labels[experiment.id]
            names: tuple[str, ...] = label.advisor, describe_policy(experiment, label)
            settings = remove_design(spec) | {"name": None, "code_digest": outcome.code_digest}
            settings["advisor"] = None if kind == "advisor" else spec.advisor.seed
            scenario = label.scenario
            if kind in ("advisor", "policy"):
                design, context = names if kind == "advisor" else names[::-1]
            else:
                # A design's label names the value of its key, so its settings replace that label.
                if kind.startswith("advisor."):
                    advisor = select_advisor_settings(spec.advisor)
                    settings["advisor"] = replace(
                        advisor,
                        seed=spec.advisor.seed,
                        digest=experiment.advisor_digest or advisor.digest,
                    )
                    names = names[1:]
                elif kind.startswith(("guard.", "plugins.")):
                    sources = () if kind.startswith("plugins.") else spec.plugins.sources
                    settings |= {
                        "guard": spec.guard,
                        "plugins": replace(spec.plugins, sources=sources),
                    }
                    names = names[:1]
                settings = flatten_table(msgspec.to_builtins(settings))
                value = settings.pop(kind, None)
                text = abbreviate_data_url(value) if is_data_url(value) else value
                design, context = f"{kind} = {msgspec.json.encode(text).decode()}", ", ".join(names)
                scenario = scenario.replace(f", {kind} = {experiment.parameters.get(kind)}", "")
            key = hash_bytes(msgspec.json.encode((experiment.runtime, context, settings)))
            run = _Run(scenario, context, spec.seed, outcome.verdict)
            designs[design][key, spec.advisor.seed, counts[design, key, spec.advisor.seed]] = run
            counts[design, key, spec.advisor.seed] += 1
    return designs


def _pair_keys(old_runs: _Runs, new_runs: _Runs) -> list[tuple[_RunKey, _RunKey]]:
    """A run whose `advisor.seed` the other design lacks is paired with that design's first."""

    def match_keys(runs: _Runs, others: _Runs) -> Iterator[tuple[_RunKey, _RunKey]]:
        first_keys = {key[0]: key for key in reversed(others)}
        for key in runs:
            if key[0] in first_keys:
                yield key, key if key in others else first_keys[key[0]]

    pairs = [(old, new) for new, old in match_keys(new_runs, old_runs)]
    return list(dict.fromkeys([*pairs, *match_keys(old_runs, new_runs)]))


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


def _build_trade_off(
    policy: str, runs: _Runs, searches: Sequence[SearchSummary], failed_promises: set[str]
) -> TradeOff:
    groups: dict[tuple[str, str, str], list[tuple[int, Arm, Arm]]] = defaultdict(list)
    for scenario, advisor, seed, verdict in runs.values():
        groups[scenario, advisor, verdict.runtime].append(
            (seed, (verdict, "advised"), (verdict, "control"))
        )
    extremes = [
        Extreme(*key, effect)
        for key, pairs in groups.items()
        for effect in compare_arms(pairs).values()
        if effect.metric.key in TRADE_OFF_METRICS
    ]
    best = _select_extremes(extremes, min)
    extremes += (extreme for search in searches for extreme in _iterate_search_extremes(search))
    violations = (item.messages for search in searches for item in search.violations)
    return TradeOff(
        policy=policy,
        advisors=sorted({run.context for run in runs.values()}),
        experiment_count=len(runs),
        harmed_count=_count_harmed(runs.values()),
        failed_promises=sorted(failed_promises.union(*violations)),
        best=best,
        worst=_select_extremes([item for item in extremes if item.effect.metric.key in best], max),
    )


def _iterate_search_extremes(search: SearchSummary) -> Iterator[Extreme]:
    metric = next(metric for metric in METRICS if metric.key == search.metric)
    pairs = [(item.seed, ArmValues(item.advised, item.control)) for item in search.confirmations]
    if effect := pool_pairs(metric, pairs):
        yield Extreme(search.worst.name, "gact search", "sim", effect)


def _select_extremes(
    extremes: Sequence[Extreme], select: Callable[..., Extreme]
) -> dict[str, Extreme]:
    return {
        key: select(candidates, key=lambda item: item.effect.value)
        for key in TRADE_OFF_METRICS
        if (candidates := [item for item in extremes if item.effect.metric.key == key])
    }


def _count_harmed(runs: Iterable[_Run]) -> int:
    """A run that is in several pairs counts once."""
    return len({id(run) for run in runs if "harmed" in list_statuses(run.verdict)})
