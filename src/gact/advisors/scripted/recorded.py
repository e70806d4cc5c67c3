"""The "recorded" kind: an earlier run's hints, with field, node and time masks."""

from pathlib import Path
from typing import get_args

import msgspec
from msgspec.structs import replace

from gact.advisors.answers import Answer, find_recorded_run, read_answers
from gact.advisors.observation import Observation
from gact.guard.array_hints import read_array_hint
from gact.guard.hints import decode_hint
from gact.spec.advisor import HintField
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set


class RecordedAdvisor:
    """Answers each call as the earlier run answered the call that is nearest in time.

    A mask changes the round numbers, so `observed_round` keeps its distance from the call's round.
    """

    def __init__(self, spec: ExperimentSpec) -> None:
        self._spec = spec
        self._nodes = frozenset(spec.resolve_nodes(spec.advisor.nodes))
        self._masked = dict.fromkeys(set(get_args(HintField)).difference(spec.advisor.fields))
        source = Path(spec.advisor.directory_path, spec.advisor.source or "")
        self._answers = read_answers(find_recorded_run(source))
        self._current = next(self._answers, None)
        self._next = next(self._answers, None)
        self._partial_call_us: int | None = None  # the call whose answer has a further part

    def compute_answer(self, observation: Observation) -> Answer:
        now_us = observation.time_us
        if now_us == self._partial_call_us:
            self._current, self._next = self._next, next(self._answers, None)
        else:
            while self._should_skip_answer(now_us):
                self._current, self._next = self._next, next(self._answers, None)
        answer = self._current
        start_s, end_s = self._spec.advisor.window_s
        if (
            answer is None
            or abs(answer.time_us - now_us) > self._spec.cluster.base_timeout_ms * 1000
            or not start_s <= now_us / 1e6 < end_s
        ):
            return Answer(now_us, observation.round, 0, [])
        lines = [self._mask_hint(line, observation.round - answer.round) for line in answer.lines]
        self._partial_call_us = now_us if answer.is_partial else None
        # `late_call_ids` are dropped, because they index the other run's calls.
        return Answer(now_us, observation.round, answer.latency_us, lines, answer.is_partial)

    def _should_skip_answer(self, now_us: int) -> bool:
        if self._current is None or self._next is None:
            return False
        age_us = now_us - self._current.time_us
        if self._current.is_partial:  # `_next` is its next part, with the same time
            return age_us > self._spec.cluster.min_round_interval_ms * 1000 // 2
        return self._next.time_us - now_us <= age_us

    def _mask_hint(self, line: bytes, round_offset: int) -> bytes:
        hint = decode_hint(line).hint
        if hint is None:
            if (array_hint := read_array_hint(line, self._spec)) is None:
                return line
            observed_round = array_hint.shared.observed_round + round_offset
            array_hint = array_hint.replace_fields(observed_round=observed_round, **self._masked)
            return array_hint.select_nodes(self._nodes).encode_line(self._spec.cluster.node_count)
        masked = replace(hint, observed_round=hint.observed_round + round_offset, **self._masked)
        if self._spec.advisor.nodes != "all":
            nodes = (hint.nodes,) if isinstance(hint.nodes, int) else hint.nodes
            try:
                targets = self._spec.resolve_nodes(nodes) if isinstance(nodes, str) else nodes
            except ValueError:
                return line
            masked = replace(masked, nodes=format_node_set(self._nodes.intersection(targets)) or ())
        return line if masked == hint else msgspec.json.encode(masked)
