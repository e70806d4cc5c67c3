"""The views, blocks and guard decisions of a recorded run within a window."""

from collections import Counter
from math import inf
from pathlib import Path

import numpy as np

from gact.checks.guard.evaluation_groups import EvaluationGroup, iterate_evaluation_groups
from gact.core.hint_fields import NumberField
from gact.evidence.manifest import read_manifest
from gact.explain.masks import HintSet
from gact.explain.results import View


class Activity:
    """`value_counts` and `rule_counts` cover the set's nodes and window.

    The views, blocks and alarms cover all nodes in `window_s`, because a harm can follow its hints.
    """

    def __init__(
        self, run_directory: Path, hint_set: HintSet, end_s: int, effect_end_s: int = 0
    ) -> None:
        """`window_s` lasts until `effect_end_s` at least. Its views are followed until `end_s`."""
        self.window_s = hint_set.window_s[0], max(hint_set.window_s[1], effect_end_s)
        self.value_counts: dict[str, Counter[tuple[int, int]]] = {
            name: Counter() for name in hint_set.fields
        }  # by the value in force and the baseline's; for an ordering, by its first node and 0
        self.rule_counts: Counter[str] = Counter()  # rejections and limits
        self.alarm_nodes: dict[str, set[int]] = {}  # those that fell back, by reason
        self.timeout_nodes: set[int] = set()  # their timers expired, even if no view failed
        self.block_counts: dict[int, tuple[int, bool]] = {}  # commands and fullness, by height
        # By height: the commands that had waited at least 0, 1, 2 and 3 rounds for the block.
        self.wait_counts: dict[int, list[int]] = {}
        self._manifest = manifest = read_manifest(run_directory)
        self._views: dict[int, View] = {}
        self._byzantine_nodes = set(manifest.spec.list_byzantine_nodes())
        self._is_selected = np.isin(range(manifest.spec.cluster.node_count), list(hint_set.nodes))
        self._was_advised = np.zeros_like(self._is_selected)
        start_us = 1_000_000 * self.window_s[0]
        # A hint takes effect at the evaluation after its call.
        set_end_us, end_us = (
            1_000_000 * window_s[1] + 1000 * manifest.spec.cluster.min_round_interval_ms
            for window_s in (hint_set.window_s, self.window_s)
        )
        last_us = min(1_000_000 * end_s, manifest.end_us)
        for group in iterate_evaluation_groups(run_directory, manifest, (0, last_us)):
            self._add_view(group)
            if start_us <= group.time_us and group.arrival_us <= end_us:
                self._add_consequences(group)
                if group.arrival_us <= set_end_us:
                    self._add_decisions(group)
            self._was_advised[group.nodes] = group.outcome.mode == "advised"
        views = sorted(self._views.values(), key=lambda view: view.view)
        for view, following in zip(views, [*views[1:], None], strict=False):
            next_start_s = following.start_s if following else last_us / 1e6
            view.duration_ms = max(0, round(1000 * (next_start_s - view.start_s)))
            view.is_leader_faulty |= any(
                view.leader in fault.nodes
                and fault.start_us < 1e6 * next_start_s
                and 1e6 * view.start_s < (fault.end_us or inf)
                for fault in manifest.faults
            )
        self.views = [
            view
            for view in views
            if view.start_s <= end_us / 1e6
            and view.start_s + view.duration_ms / 1000 > start_us / 1e6
        ]

    def _add_view(self, group: EvaluationGroup) -> None:
        observation, get_view = group.observation, self._manifest.get_protocol().get_view
        number, leader = get_view(observation.round), observation.leader
        if observation.trigger == "tc" and (failed := self._views.get(number - 1)):
            failed.has_failed = True
        if number not in self._views and number > next(reversed(self._views), 0):
            self._views[number] = View(
                view=number,
                leader=leader,
                was_advised=observation.is_leader_advised,
                is_leader_faulty=leader in self._byzantine_nodes,
                start_s=round(group.time_us / 1e6, 3),
            )

    def _add_consequences(self, group: EvaluationGroup) -> None:
        observation, outcome = group.observation, group.outcome
        if observation.trigger == "timeout":
            self.timeout_nodes.update(group.nodes.tolist())
        block = observation.block_command_count, observation.is_block_full
        self.block_counts[observation.committed_height] = block
        self.wait_counts[observation.committed_height] = list(
            map(sum, observation.block_wait_counts)
        )
        switched = group.nodes[self._was_advised[group.nodes]].tolist()
        if outcome.mode == "baseline" and switched:
            self.alarm_nodes.setdefault(outcome.mode_reason, set()).update(switched)

    def _add_decisions(self, group: EvaluationGroup) -> None:
        outcome, is_selected = group.outcome, self._is_selected[group.nodes]
        nodes = group.nodes[is_selected]
        if not len(nodes):
            return
        for field in outcome.list_advised_fields():
            if (counts := self.value_counts.get(field.name)) is None:
                continue
            values, baseline = getattr(group.parameters, field.parameter), 0
            if isinstance(field, NumberField):
                baseline = getattr(outcome, field.baseline_name)
            elif not isinstance(values, int):
                values = values[0]
            if isinstance(values, int):
                counts[values, baseline] += len(nodes)
            else:
                counts.update((value, baseline) for value in values[is_selected].tolist())
        for rule in {*outcome.limits, *(rule for hint in outcome.hints for rule in hint.rules)}:
            self.rule_counts[rule] += len(nodes)
