"""Turns the lines of an answer into the hints that each node gets."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.advisors.answers import count_repeats
from gact.advisors.calls.call import Call, compute_age_ms
from gact.advisors.calls.templates import group_by_shape, merge_lines, parse_integer_array
from gact.advisors.status import StatusTracker
from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.core.hint import Hint
from gact.crypto.hashing import hash_bytes
from gact.guard.array_hints import ArrayHint, decode_array_hint
from gact.guard.hint_compaction import compact_hint
from gact.guard.hints import (
    TRACED_PREFIX_BYTES,
    OriginalLine,
    ReceivedHint,
    append_original,
    build_template,
    decode_hint,
    set_call_delay,
    split_original,
)
from gact.spec.experiment import ExperimentSpec

_RETAINED_NODE_SET_COUNT = 128
_MAX_CLAIMED_AGE_MS = 2**31 - 1


class LineRouter:
    def __init__(
        self, spec: ExperimentSpec, tracker: StatusTracker | None, due_times_us: Mapping[int, int]
    ) -> None:
        """The owner keeps the time of each recent round's latest call in `due_times_us`."""
        self._spec = spec
        self._tracker = tracker
        self._due_times_us = due_times_us
        self._deadline_us = spec.guard.advice_deadline_ms * 1000
        self._node_count = spec.cluster.node_count
        # More than the rule "rate" admits, so that a flood shows in each node's trace.
        self._max_hint_count = 2 * spec.guard.max_hint_count
        # A plug-in's rule takes plain integers, and may keep them in its state.
        self._has_templates = not (spec.plugins.rules and spec.guard.level == "full")
        self._node_sets: dict[str, IntArray] = {}

    def add_lines(self, call: Call, lines: Sequence[bytes], ready_us: int) -> list[bytes]:
        """Add lines to the answer, as hints that `call.take_deliveries` returns.

        Return their compact forms, which have the same result if they are added instead.
        """
        call.ready_us = ready_us
        compact_lines: list[bytes] = []
        runs = merge_lines(lines, self._spec) if self._has_templates else [(lines, None)]
        for run_lines, merged in runs:
            if merged is None:
                for line, count in count_repeats(run_lines):
                    compact_lines += [self._add_line(call, line, count)] * count
            else:
                compact_lines += run_lines
                for hint in merged:
                    self._add_array_hint(call, hint, b"")
        return compact_lines

    def _add_line(self, call: Call, line: bytes, copy_count: int) -> bytes:
        """Return its compact form."""
        received = decode_hint(line)
        if received.hint is None:
            try:
                if array_hint := decode_array_hint(line, self._spec, parse_integer_array):
                    line = array_hint.encode_line(self._node_count)
                    for _ in range(copy_count):
                        self._add_array_hint(call, array_hint, line)
                    return line
            except ValueError as error:
                received = replace(received, error="malformed", reason=str(error)[:200])
        try:
            targets = self._list_targets(received)
        except ValueError:
            received = decode_hint(b"invalid nodes: " + received.raw)
            targets = self._list_targets(received)
        compact = self._compact_hint(call, received, line, copy_count)
        dated, observed_us = self._date_hint(call, compact)
        added_count = call.add_hint(dated, copy_count, targets, self._max_hint_count, observed_us)
        if self._tracker is not None:
            self._tracker.count_hint(received, copy_count)
            self._tracker.status.undelivered_count += copy_count - added_count
        return line if compact is received else compact.raw

    def _add_array_hint(self, call: Call, array_hint: ArrayHint, line: bytes) -> None:
        """Queue a template for each shape. The remaining nodes get their ordinary hints."""
        if not array_hint.nodes:
            return
        limit, is_all = self._max_hint_count, array_hint.nodes == range(self._node_count)
        nodes = np.arange(self._node_count) if is_all else np.fromiter(array_hint.nodes, np.int64)
        received = decode_hint(msgspec.json.encode(array_hint.shared))
        shared = self._compact_hint(call, received, line or received.raw, 1)
        array_hint = replace(array_hint, shared=shared.hint)
        original = split_original(shared.raw)[1]

        def encode_hint(hint: Hint) -> bytes:
            return append_original(msgspec.json.encode(hint), original)

        for indexes, shape, has_empty_peers, words in group_by_shape(array_hint):
            hint = replace(array_hint.shared, peers=()) if has_empty_peers else array_hint.shared
            template = build_template(decode_hint(encode_hint(hint)), shape)
            template, observed_us = self._date_hint(call, template)
            if self._has_templates and template.shape and call.has_space(nodes[indexes], limit):
                by_slot = dict(zip(template.shape.list_slots(), words, strict=True))
                call.add_template(template, by_slot, nodes[indexes], limit, observed_us)
                if self._tracker is not None:
                    self._tracker.count_hint(template, len(indexes))
            else:
                for index in indexes.tolist():
                    self._add_line(call, encode_hint(array_hint.build_hint(index)), 1)

    def _date_hint(self, call: Call, received: ReceivedHint) -> tuple[ReceivedHint, int]:
        """Return the hint with the host's keys, and the time from which its age counts."""
        observed_us = self._find_observation_time_us(call, received)
        age_ms = compute_age_ms(call.ready_us - observed_us, self._deadline_us)
        if received.hint is not None:  # a claimed age can only make a hint late
            age_ms = max(age_ms, min(received.hint.call_age_ms, _MAX_CLAIMED_AGE_MS))
        return set_call_delay(received, self._compute_delay_ms(call, received), age_ms), observed_us

    def _compact_hint(
        self, call: Call, received: ReceivedHint, line: bytes, copy_count: int
    ) -> ReceivedHint:
        """Drop a value only once the call's budget is spent, and then describe the original."""
        if len(received.raw) <= TRACED_PREFIX_BYTES or split_original(received.raw)[1]:
            return received
        compact = compact_hint(self._spec, received)
        if received.hint is not None:
            if compact.hint == received.hint:
                return compact
            whole = msgspec.json.encode(received.hint)
            if len(whole) <= TRACED_PREFIX_BYTES:
                return decode_hint(whole)
            if len(whole) * copy_count <= call.remaining_whole_bytes:
                call.remaining_whole_bytes -= len(whole) * copy_count
                return decode_hint(whole)
        original = OriginalLine(received.error, len(line), hash_bytes(line).hex()[:32])
        return decode_hint(append_original(compact.raw, original))

    def _compute_delay_ms(self, call: Call, received: ReceivedHint) -> int:
        """Return how long the first reporter waited for the call, if that risks a `late` verdict.

        The wait for the other reports, or for a timeout, is not the advisor's response time.
        """
        if (
            call.due_us is None
            or received.hint is None
            or received.hint.observed_round != call.round
            or call.ready_us - call.due_us > self._deadline_us
            or call.ready_us - call.round_start_us <= self._deadline_us * 3 // 4
        ):
            return 0
        return -((call.round_start_us - call.due_us) // 1000)

    def _find_observation_time_us(self, call: Call, received: ReceivedHint) -> int:
        """Return the latest time at which the advisor can have observed the hint's round."""
        if call.due_us is None or received.hint is None:
            return NEVER
        observed_round = received.hint.observed_round
        if observed_round >= call.round:
            return call.due_us
        times_us = [us for number, us in self._due_times_us.items() if number >= observed_round]
        return min([call.due_us, *times_us])

    def _list_targets(self, received: ReceivedHint) -> IntArray:
        """All nodes get a malformed hint."""
        nodes = "all" if received.hint is None else received.hint.nodes
        if isinstance(nodes, str):
            if nodes not in self._node_sets:
                if len(self._node_sets) >= _RETAINED_NODE_SET_COUNT:
                    self._node_sets.clear()
                self._node_sets[nodes] = np.array(self._spec.resolve_nodes(nodes), np.int64)
            return self._node_sets[nodes]
        targets = [nodes] if isinstance(nodes, int) else sorted(set(nodes))
        if targets and (targets[0] < 0 or targets[-1] >= self._node_count):
            raise ValueError(f"nodes = {nodes}: expected ids below {self._node_count}")
        return np.array(targets, np.int64)
