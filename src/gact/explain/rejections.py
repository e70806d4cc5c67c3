"""The hints that forbid rules rejected in a recorded run."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection
from functools import lru_cache
from pathlib import Path

from msgspec import Struct, field

from gact.checks.guard.evaluation_groups import iterate_evaluation_groups
from gact.core.hint import Hint
from gact.core.hint_fields import BATCH_LIMIT, HINT_FIELD_NAMES, TIMEOUT
from gact.core.hint_words import PER_NODE_NAMES
from gact.evidence.manifest import read_manifest
from gact.evidence.words import get_hint_shape
from gact.guard.hints import decode_hint
from gact.spec.comparisons import parse_comparison
from gact.spec.guard import FIXED_RULES, ForbidSpec

_BUILTIN_RULE_FIELDS = {
    "timeout-near-round-time": {TIMEOUT.name},
    "timeout-short-for-batch": {TIMEOUT.name, BATCH_LIMIT.name},
    "batch-below-load": {BATCH_LIMIT.name},
}


class _Verdicts(Struct):
    """Those on the hints with equal values and an equal `observed_round`, or on templates."""

    arrival_us: int
    has_acceptance: bool = False
    nodes_by_rule: dict[str, set[int]] = field(default_factory=dict)


class RecordedRejections:
    """A forbid rule depends on a node's state, so only the trace shows which hints it matched."""

    def __init__(self, run_directory: Path, start_s: int, end_s: int) -> None:
        manifest = read_manifest(run_directory)
        self._rule_fields = _BUILTIN_RULE_FIELDS | {
            rule.name: _list_rule_fields(rule) for rule in manifest.spec.guard.forbid
        }
        verdicts: dict[tuple[object, ...], dict[int, _Verdicts]] = defaultdict(dict)
        decode_cached_hint = lru_cache(1024)(decode_hint)
        time_range_us = 1_000_000 * start_s, 1_000_000 * end_s
        for group in iterate_evaluation_groups(run_directory, manifest, time_range_us):
            for recorded, stored in zip(group.outcome.hints, group.parameters.hints, strict=True):
                if hint := decode_cached_hint(recorded.raw).hint:
                    by_round = verdicts[_get_values(hint, get_hint_shape(stored.raw) is not None)]
                    item = by_round.setdefault(hint.observed_round, _Verdicts(group.arrival_us))
                    item.has_acceptance |= not recorded.rules
                    for rule in set(recorded.rules).difference(FIXED_RULES):
                        item.nodes_by_rule.setdefault(rule, set()).update(group.nodes.tolist())
        self._verdicts = {
            values: sorted(by_round.values(), key=lambda item: item.arrival_us)
            for values, by_round in verdicts.items()
            if any(item.nodes_by_rule for item in by_round.values())
        }

    def select_nodes(
        self, nodes: frozenset[int], hint: Hint, time_us: int, removed_fields: Collection[str]
    ) -> frozenset[int]:
        """Return those `nodes` that rejected `hint` by a rule that reads one of `removed_fields`.

        A mask shifts the calls, so it uses the hint with equal values that is nearest in time.
        """
        verdicts = self._verdicts.get(_get_values(hint, False))
        if verdicts is None and isinstance(hint.nodes, int):
            verdicts = self._verdicts.get(_get_values(hint, True))
        if not verdicts:
            return frozenset()
        index = bisect_left(verdicts, time_us, key=lambda item: item.arrival_us)
        neighbours = verdicts[max(0, index - 1) : index + 1]
        nearest = min(neighbours, key=lambda item: abs(item.arrival_us - time_us))
        names = {name for name in removed_fields if getattr(hint, name) is not None}
        groups = [
            group
            for rule, group in nearest.nodes_by_rule.items()
            if names.intersection(self._rule_fields.get(rule, names))  # a plug-in may read any
        ]
        # The evaluations of Byzantine nodes are not read, and crashed nodes have none.
        if groups and not nearest.has_acceptance:
            return nodes
        return frozenset().union(*[nodes & group for group in groups])


def _get_values(hint: Hint, is_template: bool) -> tuple[object, ...]:
    names = [name for name in HINT_FIELD_NAMES if not (is_template and name in PER_NODE_NAMES)]
    return tuple(getattr(hint, name) for name in names)


def _list_rule_fields(rule: ForbidSpec) -> set[str]:
    comparisons = map(parse_comparison, rule.when)
    operands = {operand for item in comparisons for operand in (item.left, item.right)}
    return {name for name in HINT_FIELD_NAMES if f"hint.{name}" in operands}
