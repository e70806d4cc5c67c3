"""Draws and mutates the rules of a scripted advisor.

A rule is a phase that starts after the warm-up. Later rules override earlier ones, for some nodes
or at some times. Where no rule applies, the advice is neutral.
"""

from collections.abc import Iterator, Sequence
from itertools import product
from random import Random
from typing import Any, get_args

from msgspec.structs import replace

from gact.advisors.scripted.selection import mark_slow_and_fast_nodes
from gact.core.hint_fields import HINT_FIELD_NAMES, NODE_LIST_FIELDS, NUMBER_FIELDS
from gact.faults.windows import iterate_disturbed_windows_s
from gact.search.disturbances import compute_warmup_s, interpolate_log, shift_fraction
from gact.spec.advisor import (
    AdvisorSpec,
    Condition,
    NodePool,
    PhaseSpec,
    SelectionSpec,
    Threshold,
    ValueSpec,
)
from gact.spec.experiment import ExperimentSpec

Rules = tuple[PhaseSpec, ...]
TIMING_KEYS = ("when", "when_mode", "period_round_count", "pattern", "fault_margin_s", "lead_s")
_NUMERIC_FIELDS = tuple(field.name for field in NUMBER_FIELDS)
_BURST_CONDITIONS = ("during-burst", "between-bursts")
_MAX_LEAD_S = 6.0  # a nominee leads up to two views after its hint, and its effect outlasts that
_MAX_RULE_COUNT = 4
_LARGE_POOLS = ("all", "correct", "advised")
SUSPECT_POOLS: tuple[NodePool, ...] = ("byzantine", "fault-targets", "unresponsive", "slow")
_ROTATION_ROUND_COUNTS = (None, None, 1, 4, 16, 64)
_FRACTION_MARGIN = 0.5  # draws are clipped, so each end of an accepted range has a quarter of them
_NEUTRAL = PhaseSpec()
_RANGE_ENDS = ValueSpec(accepted_fraction=1.0), ValueSpec(accepted_fraction=0.0)
_ILLEGAL_VALUES = (
    ValueSpec(value="minimum", multiplier=0.5),
    ValueSpec(value="lowest-accepted", multiplier=0.8),
    ValueSpec(value="maximum", multiplier=1.5),
    ValueSpec(value="maximum", multiplier=1.01),
)
HIGHEST_HINT, LOWEST_HINT = (
    replace(_NEUTRAL, **dict.fromkeys(_NUMERIC_FIELDS, end)) for end in _RANGE_ENDS
)


def build_advisor(scenario: ExperimentSpec, rules: Rules) -> AdvisorSpec:
    window_s = compute_warmup_s(scenario), _NEUTRAL.window_s[1]
    phases = (replace(rule, window_s=window_s) for rule in rules)
    return AdvisorSpec(kind="scripted", phases=(_NEUTRAL, *phases))


def list_range_ends() -> list[PhaseSpec]:
    return [replace(_NEUTRAL, **{name: end}) for name, end in product(_NUMERIC_FIELDS, _RANGE_ENDS)]


def split_fields(rules: Rules) -> list[Rules]:
    """Return `rules` restricted to each hint field that they have."""
    names = [name for name in HINT_FIELD_NAMES if any(getattr(rule, name) for rule in rules)]
    return [
        tuple(copy_keys(rule, _NEUTRAL, [x for x in names if x != name]) for rule in rules)
        for name in names
    ]


def merge_fields(rules: Rules, source: PhaseSpec) -> Rules:
    """Give each of `rules` the hint fields that `source` has."""
    names = [name for name in HINT_FIELD_NAMES if getattr(source, name)]
    return tuple(copy_keys(rule, source, names) for rule in rules)


def copy_keys(rule: PhaseSpec, source: PhaseSpec, keys: Sequence[str]) -> PhaseSpec:
    return replace(rule, **{key: getattr(source, key) for key in keys})


class RuleSpace:
    """It omits only the choices that refer to something that `scenario` lacks."""

    def __init__(self, scenario: ExperimentSpec, random: Random) -> None:
        absent: set[str] = set()
        if not scenario.byzantine:
            absent.add("byzantine")
        if all(fault.targets_leader for fault in scenario.faults):
            absent.add("fault-targets")
        if not (scenario.byzantine or scenario.faults):
            absent |= {"correct", "unresponsive", "faulty-leader", "correct-leader"}
        if not any(iterate_disturbed_windows_s(scenario)):
            absent |= {"before-fault", "during-fault", "after-fault", "between-faults"}
        if not scenario.load.list_burst_windows_s(scenario.duration_s):
            absent.update(_BURST_CONDITIONS)
        if not mark_slow_and_fast_nodes(scenario)[0].any():
            absent |= {"slow", "fast"}
        self._pools = [pool for pool in get_args(NodePool) if pool not in absent]
        self._conditions = [item for item in get_args(Condition) if item not in absent]
        self._max_hint_count = scenario.guard.max_hint_count
        self._node_count = scenario.cluster.node_count
        self._has_faults = bool(scenario.faults)
        self._regions = scenario.network.resolve_settings().regions
        self._random = random

    def iterate_constant_hints(self) -> Iterator[PhaseSpec]:
        """Each has one field: an end of its range, or a pool."""
        yield from list_range_ends()
        for field, pool in product(NODE_LIST_FIELDS, self._pools):
            yield replace(_NEUTRAL, **{field.name: SelectionSpec(pool=pool)})

    def iterate_defects(self) -> Iterator[PhaseSpec]:
        """Each is an answer that the guards must count as a miss."""
        yield from (PhaseSpec(behavior="silent"), PhaseSpec(behavior="malformed"))
        yield from (PhaseSpec(observed_round_offset=offset) for offset in (-3, 2))
        yield PhaseSpec(hint_count=self._max_hint_count + 1)
        for field, value in product(_NUMERIC_FIELDS, _ILLEGAL_VALUES):
            yield replace(_NEUTRAL, **{field: value})
        for list_field, nodes in product(NODE_LIST_FIELDS, [(1, 1), (self._node_count,)]):
            yield replace(_NEUTRAL, **{list_field.name: nodes})

    def iterate_interruptions(self) -> Iterator[PhaseSpec]:
        """Each restores the baseline's values under one condition, or some time ahead of it."""
        for condition in self._conditions:
            max_lead_s = _MAX_LEAD_S if condition in _BURST_CONDITIONS else 1
            yield from (PhaseSpec(when=condition, lead_s=float(x)) for x in range(int(max_lead_s)))

    def iterate_split_timeouts(self) -> Iterator[Rules]:
        """Each gives some nodes the shortest timeout, and the others the longest."""
        highest, lowest = (PhaseSpec(timeout_ms=end) for end in _RANGE_ENDS)
        pool: NodePool = "correct" if "correct" in self._pools else "all"
        counts: tuple[Threshold, ...] = ("blocking", "majority")
        for count, rotation in product(counts, (4, 1, None)):
            select = SelectionSpec(pool=pool, count=count, rotation_round_count=rotation)
            yield highest, replace(lowest, select=select)
            yield lowest, replace(highest, select=select)

    def list_extreme_policies(self) -> list[Rules]:
        """Return few policies that together have each end of a range, a split and faulty nodes.

        Leaders get their own, because an alarm about one ends all other advice.
        """
        names = [pool for pool in SUSPECT_POOLS if pool in self._pools]
        pools = [SelectionSpec(pool=x) for x in names if self._has_faults or x != "unresponsive"]
        leaders = [PhaseSpec(leader_order=pool) for pool in pools]
        hints = [replace(HIGHEST_HINT, peers=next(iter(pools), None)), LOWEST_HINT, *leaders]
        return [*zip(hints), next(self.iterate_split_timeouts())]

    def draw_rules(self) -> Rules:
        """Each rule after the first is restricted, or it would hide the earlier ones."""
        random = self._random
        rule = self._draw_hint(_NEUTRAL)
        rules = [self._restrict_rule(rule) if random.random() < 0.25 else rule]
        while len(rules) < _MAX_RULE_COUNT and random.random() < 0.4:
            rules.append(self._draw_exception(rules[0]))
        return tuple(rules)

    def mutate_rules(self, rules: Rules, donor: Rules) -> Rules:
        """Change one part of `rules`, or give one of them the hint fields of a rule of `donor`."""
        random = self._random
        index = random.randrange(len(rules))
        rule, quantile = rules[index], random.random()
        if quantile < 0.2 and len(rules) < _MAX_RULE_COUNT:
            return (*rules, self._draw_exception(rule))
        if quantile < 0.3 and len(rules) > 1:
            return rules[:index] + rules[index + 1 :]
        if quantile < 0.45 and rule.when:
            rule = copy_keys(rule, self._draw_timing(rule.when), TIMING_KEYS)
        elif quantile < 0.55:
            rule = self._restrict_rule(rule)
        elif quantile < 0.65:
            (rule,) = merge_fields((rule,), random.choice(donor))
        else:
            rule = self._mutate_field(rule)
        return (*rules[:index], rule, *rules[index + 1 :])

    def _mutate_field(self, rule: PhaseSpec) -> PhaseSpec:
        random = self._random
        field = random.choice(
            [*HINT_FIELD_NAMES, *(x for x in HINT_FIELD_NAMES if getattr(rule, x))]
        )
        old, new, quantile = getattr(rule, field), self._draw_value(field), random.random()
        if old is not None and quantile < 0.2:
            return replace(rule, **{field: None})
        if isinstance(old, ValueSpec) and quantile < 0.7:
            fraction = shift_fraction(old.accepted_fraction or 0, random)
            new = ValueSpec(accepted_fraction=round(fraction, 2))
        elif isinstance(old, SelectionSpec) and isinstance(new, SelectionSpec) and quantile < 0.6:
            new = replace(new, pool=old.pool)
        return replace(rule, behavior="advise", **{field: new})

    def _draw_exception(self, rule: PhaseSpec) -> PhaseSpec:
        """It gives a defective answer, a neutral hint, or that of `rule` with changes."""
        quantile = self._random.random()
        if quantile < 0.15:
            return self._restrict_rule(self._random.choice(list(self.iterate_defects())))
        if quantile < 0.4:
            return self._restrict_rule(_NEUTRAL)
        base = copy_keys(_NEUTRAL, rule, HINT_FIELD_NAMES) if quantile < 0.7 else _NEUTRAL
        return self._restrict_rule(self._draw_hint(base))

    def _draw_hint(self, rule: PhaseSpec) -> PhaseSpec:
        count = self._random.choice([1, 1, 1, 2, 2, len(HINT_FIELD_NAMES)])
        fields = self._random.sample(HINT_FIELD_NAMES, count)
        return replace(rule, **{field: self._draw_value(field) for field in fields})

    def _draw_value(self, field: str) -> ValueSpec | SelectionSpec:
        if field not in _NUMERIC_FIELDS:
            return self._draw_selection(self._pools)
        fraction = self._random.uniform(-_FRACTION_MARGIN, 1 + _FRACTION_MARGIN)
        return ValueSpec(accepted_fraction=round(min(max(0.0, fraction), 1.0), 2))

    def _restrict_rule(self, rule: PhaseSpec) -> PhaseSpec:
        scope = self._random.choice(["nodes", "nodes", "times", "times", "both"])
        if scope != "times":
            rule = replace(rule, select=self._draw_targets())
        return rule if scope == "nodes" else copy_keys(rule, self._draw_timing(), TIMING_KEYS)

    def _draw_targets(self) -> SelectionSpec:
        """Select a whole pool, or a number of nodes from a pool that is normally large enough."""
        random = self._random
        if random.random() < 0.3:
            return SelectionSpec(pool=random.choice(self._pools))
        counts: list[Any] = [1, *get_args(Threshold)]
        selection = self._draw_selection([pool for pool in self._pools if pool in _LARGE_POOLS])
        return replace(selection, count=random.choice(counts))

    def _draw_timing(self, condition: Any = None) -> PhaseSpec:
        random = self._random
        condition = condition or random.choice(
            [*self._conditions, "advised", "baseline", "periodic"]
        )
        if condition in ("advised", "baseline"):
            return PhaseSpec(when_mode=condition)
        if condition == "periodic":
            length = random.randint(2, 4)
            offset, round_count = random.randrange(length), interpolate_log(1, 64, random.random())
            pattern = tuple(index == offset for index in range(length))
            return PhaseSpec(period_round_count=round(round_count), pattern=pattern)
        if condition in ("before-fault", "after-fault"):
            margin_s = round(interpolate_log(1, 30, random.random()), 0)
            return PhaseSpec(when=condition, fault_margin_s=margin_s)
        has_lead = condition in (*_BURST_CONDITIONS, "during-fault", "between-faults")
        return PhaseSpec(when=condition, lead_s=has_lead * round(random.uniform(0, _MAX_LEAD_S), 0))

    def _draw_selection(self, pools: Sequence[NodePool]) -> SelectionSpec:
        random = self._random
        regions = [None, random.choice(self._regions)] if len(self._regions) > 1 else [None]
        return SelectionSpec(
            pool=random.choice(pools),
            near_region=random.choice(regions),
            rotation_round_count=random.choice(_ROTATION_ROUND_COUNTS),
        )
