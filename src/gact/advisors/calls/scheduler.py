"""Decides when to call the advisor. Both runtimes use it."""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence

from gact.advisors.calls import call_kernels, report_kernels
from gact.advisors.calls.call import Call
from gact.advisors.calls.lines import LineRouter
from gact.advisors.calls.report_layout import REPORT_KIND, REPORT_TIME, TIMEOUT_REPORT
from gact.advisors.calls.reports import LatestReports
from gact.advisors.observation import Observation
from gact.advisors.status import StatusTracker
from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.guard.records import Decision
from gact.native.loader import load_kernels
from gact.spec.experiment import ExperimentSpec

_RETAINED_CALL_COUNT = 64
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
        self._node_count = config.node_count
        self._round_interval_us = config.round_interval_us
        self._calls: dict[int, Call] = {}
        self._due_rounds = deque([0], maxlen=_LIVE_ROUND_COUNT)
        self._timeout_call = self._build_call(-1, is_timeout=True)
        self._round_start_us = 0  # the first report of the latest due round
        self._due_times_us: dict[int, int] = {}  # of the latest call of each recent round
        self._router = LineRouter(spec, tracker, self._due_times_us)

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
        """See `LineRouter.add_lines`."""
        return self._router.add_lines(call, list(lines), ready_us)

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
