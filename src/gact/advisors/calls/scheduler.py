"""Decides when to call the advisor, and which node gets which hint. Both runtimes use it."""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.advisors.answers import count_repeats
from gact.advisors.calls import call_kernels, report_kernels
from gact.advisors.calls.call import Call, compute_age_ms
from gact.advisors.calls.report_layout import REPORT_KIND, REPORT_TIME, TIMEOUT_REPORT
from gact.advisors.calls.reports import LatestReports
from gact.advisors.calls.templates import group_by_shape, merge_lines
from gact.advisors.observation import Observation
from gact.advisors.status import StatusTracker
from gact.arrays import IntArray
from gact.core.config import ClusterConfig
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
from gact.guard.records import Decision
from gact.native.loader import load_kernels
from gact.spec.experiment import ExperimentSpec

_RETAINED_CALL_COUNT = 64
_RETAINED_NODE_SET_COUNT = 128
_MAX_CLAIMED_AGE_MS = 2**31 - 1
_LIVE_ROUND_COUNT = 3  # a live node has reported one of the cluster's last so many rounds


class CallQueue:
    """The advisor answers one call at a time. While it is busy, only the newest due call waits."""

    def __init__(self, tracker: StatusTracker | None) -> None:
        self.waiting: tuple[Call, Observation] | None = None
        self._tracker = tracker

    def add_call(self, call: Call, observation: Observation) -> None:
        if self.waiting is not None and self._tracker is not None:
            self._tracker.status.skipped_call_count += 1
        self.waiting = call, observation

    def take_call(self, is_busy: bool) -> tuple[Call, Observation] | None:
        """Return the call that starts now, if any."""
        if is_busy:
            return None
        waiting, self.waiting = self.waiting, None
        return waiting


class CallScheduler:
    """A round's call is due when most nodes have entered it; a timeout's, at f + 1 reports.

    So f nodes cannot cause a call, which would keep the advisor busy when the next one is due.
    """

    def __init__(
        self,
        spec: ExperimentSpec,
        config: ClusterConfig,
        tracker: StatusTracker | None,
        reporter_count: int | None = None,
    ) -> None:
        """`reporter_count` is the number of nodes that report to this advisor; by default, all."""
        for module in (call_kernels, report_kernels):  # a live call must not wait for a compilation
            load_kernels(module.__name__)
        self.latest = LatestReports(config.node_count, config.f)
        self._majority_count = (reporter_count or config.node_count) // 2 + 1
        self._timeout_count = min(config.f + 1, self._majority_count)
        self._tracker = tracker
        self._deadline_us = spec.guard.advice_deadline_ms * 1000
        self._node_count = config.node_count
        self._round_interval_us = config.round_interval_us
        # More than the rule "rate" admits, so that a flood shows in each node's trace.
        self._max_hint_count = 2 * spec.guard.max_hint_count
        self._calls: dict[int, Call] = {}
        self._due_rounds = deque([0], maxlen=_LIVE_ROUND_COUNT)
        self._timeout_call = self._build_call(-1, is_timeout=True)
        self._round_start_us = 0  # the first report of the latest due round
        self._due_times_us: dict[int, int] = {}  # of the latest call of each recent round
        self._spec = spec
        # A plug-in's rule takes plain integers, and may keep them in its state.
        self._has_templates = not (spec.plugins.rules and spec.guard.level == "full")
        self._node_sets: dict[str, IntArray] = {}

    def add_reports(
        self, reports: IntArray, decisions: Sequence[Decision]
    ) -> Iterator[tuple[Call, Observation | None]]:
        """Yield the reports' calls in order, each with its observation if it has just become due.

        `reports` has the columns of `report_layout`, one of which indexes `decisions`. All but the
        early ones are in time order. The caller takes a call's deliveries before it continues.
        """
        summaries = self.latest.summarize_decisions(reports, decisions)
        end = stored_count = 0
        while end < len(reports):
            now_us, round_number, kind = reports[end].tolist()[REPORT_TIME : REPORT_KIND + 1]
            if kind == TIMEOUT_REPORT:
                call = self._open_timeout_call(now_us, round_number)
            else:
                call = self._calls.get(round_number) or self._create_call(round_number)
            end, observation = call.add_reporters(reports, end, self._due_rounds[-1]), None
            is_due = call.due_us is None and call.count_missing_reports() <= 0
            if is_due or end == len(reports):
                self.latest.store_reports(reports[stored_count:end], summaries)
                stored_count = end
            if is_due:
                call.due_us = due_us = reports.item(end - 1, REPORT_TIME)
                if call.is_timeout:
                    call.expiry_us = due_us + self._round_interval_us
                else:
                    self._due_rounds.append(call.round)
                    self._round_start_us = call.get_first_report_us()
                call.round_start_us = self._round_start_us
                self._due_times_us[call.round] = due_us
                if len(self._due_times_us) > _RETAINED_CALL_COUNT:
                    del self._due_times_us[next(iter(self._due_times_us))]
                observation = self.latest.build_observation(
                    due_us, call.round, min(self._due_rounds), call.is_timeout
                )
            yield call, observation

    def get_timeout_rule(self) -> tuple[int, int, int]:
        """Return the round whose timeouts count, after which time, and how many a call needs."""
        call, due_round = self._timeout_call, self._due_rounds[-1]
        if call.round != due_round:
            return due_round, -1, self._timeout_count
        if call.due_us is None:
            return due_round, -1, call.count_missing_reports()
        return due_round, call.expiry_us, self._timeout_count

    def add_lines(self, call: Call, lines: Iterable[bytes], ready_us: int) -> list[bytes]:
        """Add lines to the answer, as hints that `call.take_deliveries` returns.

        Return their compact forms, which have the same result if they are added instead.
        """
        call.ready_us = ready_us
        compact_lines: list[bytes] = []
        runs = (
            merge_lines(list(lines), self._spec) if self._has_templates else [(list(lines), None)]
        )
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
                if array_hint := decode_array_hint(line, self._spec):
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
        nodes, limit = np.fromiter(array_hint.nodes, np.int64), self._max_hint_count
        received = decode_hint(msgspec.json.encode(array_hint.shared))
        shared = self._compact_hint(call, received, line or received.raw, 1)
        array_hint, original = (
            replace(array_hint, shared=shared.hint),
            split_original(shared.raw)[1],
        )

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

    def _open_timeout_call(self, now_us: int, round_number: int) -> Call:
        """Only the due round's timeouts cause a call, and at most one per round interval."""
        call = self._timeout_call
        is_new = round_number != call.round or now_us > call.expiry_us
        if is_new and round_number == self._due_rounds[-1]:
            self._timeout_call = self._build_call(round_number, is_timeout=True)
        return self._timeout_call

    def _create_call(self, round_number: int) -> Call:
        calls, due_round = self._calls, self._due_rounds[-1]
        if len(calls) >= _RETAINED_CALL_COUNT:
            lowest, highest = min(calls), max(calls)
            del calls[lowest if due_round - lowest >= highest - due_round else highest]
        calls[round_number] = self._build_call(round_number, is_timeout=False)
        return calls[round_number]

    def _build_call(self, round_number: int, is_timeout: bool) -> Call:
        due_count = self._timeout_count if is_timeout else self._majority_count
        return Call(self._node_count, round_number, due_count, is_timeout, self._round_interval_us)
