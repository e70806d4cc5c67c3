"""Removes hints by field, node and time."""

from collections import defaultdict
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gact.core.hint import Hint
from gact.core.hint_fields import HINT_FIELD_NAMES
from gact.explain.rejections import RecordedRejections
from gact.guard.array_hints import read_array_hint
from gact.guard.envelopes import build_envelopes, match_envelopes
from gact.guard.hints import decode_hint
from gact.spec.advisor import HintField
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set

FIELDS: tuple[HintField, ...] = HINT_FIELD_NAMES
_INVALID_TIMEOUT_MS = -1  # outside every envelope


class HintSet(Struct, frozen=True):
    """These fields of the hints for these nodes, in the calls within this window."""

    fields: tuple[HintField, ...]
    nodes: frozenset[int]
    window_s: tuple[int, int]


class Mask(NamedTuple):
    hint_set: HintSet
    keeps_set: bool  # True: only the set remains; False: all else remains


_EMPTY_SET = HintSet((), frozenset(), (0, 0))
ALL_HINTS, NO_HINTS = Mask(_EMPTY_SET, False), Mask(_EMPTY_SET, True)


class HintFilter:
    """Applies a mask to answers, and records which parts of its set the advisor used.

    A hint that has lost all its fields is still sent. Its nodes then have the baseline's values and
    stay in advised mode, so a later hint does not have to complete the success streak again.
    With `omits_hints`, a set has whole lines, invalid ones too, and a removed line is not sent.
    A hint among `rejections` stays rejected when it loses a field for which it was forbidden.
    """

    def __init__(
        self,
        spec: ExperimentSpec,
        mask: Mask,
        omits_hints: bool = False,
        rejections: RecordedRejections | None = None,
    ) -> None:
        self._rejections = rejections
        self._spec = spec
        self._omits_hints = omits_hints
        self._envelopes = build_envelopes(spec.guard, spec.cluster.node_count)
        self._set, self._keeps_set = mask
        self._used_fields: set[HintField] = set()
        self._used_seconds: set[int] = set()
        self._target_sets: dict[frozenset[int], None] = {}

    def filter_lines(self, time_us: int, lines: list[bytes]) -> list[bytes]:
        results = {line: self._mask_line(time_us, line) for line in dict.fromkeys(lines)}
        return [result for line in lines for result in results[line]]

    def _mask_line(self, time_us: int, line: bytes) -> list[bytes]:
        """A hint with arrays stands for one line per node."""
        filter_line = self._select_line if self._omits_hints else self._filter_line
        if (array_hint := read_array_hint(line, self._spec)) is None:
            return filter_line(time_us, line)
        hints = map(array_hint.build_hint, range(len(array_hint.nodes)))
        lines = list(map(msgspec.json.encode, hints))
        results = [result for item in lines for result in filter_line(time_us, item)]
        return [line] if results == lines else results

    def get_used_set(self) -> HintSet:
        """Return the smallest set that selects the same hints."""
        if not self._used_seconds:
            return _EMPTY_SET
        return HintSet(
            tuple(name for name in FIELDS if name in self._used_fields),
            frozenset[int]().union(*self._target_sets),
            (min(self._used_seconds), max(self._used_seconds) + 1),
        )

    def list_node_groups(self) -> list[frozenset[int]]:
        """Partition the used set's nodes into groups that no hint told apart, largest first."""
        signatures: dict[int, list[int]] = defaultdict(list)
        for index, targets in enumerate(self._target_sets):
            for node in targets:
                signatures[node].append(index)
        groups: dict[tuple[int, ...], set[int]] = defaultdict(set)
        for node, signature in sorted(signatures.items()):
            groups[tuple(signature)].add(node)
        return sorted(map(frozenset, groups.values()), key=len, reverse=True)

    def _filter_line(self, time_us: int, line: bytes) -> list[bytes]:
        if (hint := decode_hint(line).hint) is None or match_envelopes(self._envelopes, hint):
            return [line]  # with fewer fields, the guards might accept it
        if not (targets := self._resolve_targets(hint)):
            return [line]
        second = time_us // 1_000_000
        fields = [name for name in self._set.fields if getattr(hint, name) is not None]
        inside: frozenset[int] = frozenset()
        if fields and self._set.window_s[0] <= second < self._set.window_s[1]:
            inside = targets & self._set.nodes
        self._record_use(fields, inside, second)
        lines = []
        for nodes, selected in ((inside, fields), (targets - inside, [])):
            if nodes:
                removed = [name for name in FIELDS if (name in selected) != self._keeps_set]
                lines += self._remove_fields(line, hint, removed, nodes, targets, time_us)
        return lines

    def _select_line(self, time_us: int, line: bytes) -> list[bytes]:
        """A line without valid targets reaches all nodes or none."""
        hint, second = decode_hint(line).hint, time_us // 1_000_000
        targets = self._resolve_targets(hint) if hint else frozenset()
        if hint is None or not targets:
            hint, targets = None, frozenset(range(self._spec.cluster.node_count))
        inside: frozenset[int] = frozenset()
        if self._set.window_s[0] <= second < self._set.window_s[1]:
            inside = targets & self._set.nodes
        if hint is None:
            self._record_use([], inside and targets, second)
            return [line] if bool(inside) == self._keeps_set else []
        fields = [name for name in FIELDS if getattr(hint, name) is not None]
        removed = [name for name in fields if name not in self._set.fields and self._keeps_set]
        self._record_use([name for name in fields if name not in removed], inside, second)
        if not (nodes := inside if self._keeps_set else targets - inside):
            return []
        if match_envelopes(self._envelopes, hint):
            removed = []  # with fewer fields, the guards might accept it
        return self._remove_fields(line, hint, removed, nodes, targets, time_us)

    def _remove_fields(
        self,
        line: bytes,
        hint: Hint,
        removed: list[HintField],
        nodes: frozenset[int],
        targets: frozenset[int],
        time_us: int,
    ) -> list[bytes]:
        """Return the lines for `nodes`, a subset of the `targets` of `hint`, the decoded `line`."""
        masked, lines = replace(hint, **dict.fromkeys(removed)), []
        rejecting_nodes: frozenset[int] = frozenset()
        if self._rejections is not None:
            rejecting_nodes = self._rejections.select_nodes(nodes, hint, time_us, removed)
        invalid = replace(masked, timeout_ms=_INVALID_TIMEOUT_MS)
        for item, recipients in ((masked, nodes - rejecting_nodes), (invalid, rejecting_nodes)):
            if recipients:
                if recipients != targets:
                    item = replace(item, nodes=format_node_set(recipients))
                lines.append(line if item == hint else msgspec.json.encode(item))
        return lines

    def _record_use(self, fields: list[HintField], nodes: frozenset[int], second: int) -> None:
        if nodes:
            self._used_fields.update(fields)
            self._used_seconds.add(second)
            self._target_sets[nodes] = None

    def _resolve_targets(self, hint: Hint) -> frozenset[int]:
        """Return no node if `hint.nodes` is invalid."""
        if isinstance(hint.nodes, str):
            try:
                return frozenset(self._spec.resolve_nodes(hint.nodes))
            except ValueError:
                return frozenset()
        nodes = (hint.nodes,) if isinstance(hint.nodes, int) else hint.nodes
        return frozenset(nodes if self._are_members(nodes) else ())

    def _are_members(self, nodes: tuple[int, ...]) -> bool:
        return not nodes or (min(nodes) >= 0 and max(nodes) < self._spec.cluster.node_count)
