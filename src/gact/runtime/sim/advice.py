"""Passes the kernel's reports to the advisor, and the advisor's hints to the mailboxes.

Mailboxes are timed, so the reports can wait until one makes a call due, or until its node reads
its mailbox again.
"""

from array import array
from functools import partial

import numpy as np

from gact.advisors.answers import Answer
from gact.advisors.calls.call import Deliveries
from gact.advisors.hosting.sim import SimAdvisor
from gact.advisors.observation import Observation
from gact.arrays import IntArray
from gact.core.environment import NEVER
from gact.evidence import entries
from gact.guard.hints import ReceivedHint
from gact.runtime.sim.kernel import loop
from gact.runtime.sim.kernel.layout import NO_OBJECT
from gact.runtime.sim.kernel.machine import Kernel
from gact.runtime.sim.objects import ObjectTable


class AdviceDriver:
    def __init__(self, advisor: SimAdvisor | None, kernel: Kernel, objects: ObjectTable) -> None:
        self.wakeup_us = NEVER  # when `start_waiting_call` is due
        self._advisor = advisor
        self._kernel = kernel
        self._objects = objects
        if advisor is not None:
            advisor.schedule_wakeup = partial(setattr, self, "wakeup_us")

    @property
    def observation(self) -> Observation | None:
        """That of the call which waits for `answer_call`."""
        open_call = self._advisor and self._advisor.open_call
        return open_call.observation if open_call else None

    def process_reports(self) -> None:
        kernel, advisor = self._kernel, self._advisor
        if advisor is None:
            return
        reports = kernel.arrays.reports[: kernel.run["report_count"]]
        for deliveries in advisor.observe_reports(reports, self._objects.items):
            if deliveries is not None:
                self._deliver_hints(deliveries)
        due_round, expiry_us, missing_count = advisor.get_timeout_rule()
        kernel.call(loop.CLEAR_REPORTS, expiry_us, due_round, missing_count)

    def start_waiting_call(self, now_us: int) -> None:
        self.wakeup_us = NEVER
        self.process_reports()
        if self._advisor is not None and (deliveries := self._advisor.start_waiting_call(now_us)):
            self._deliver_hints(deliveries)

    def answer_call(self, answer: Answer | None = None) -> None:
        if self._advisor is not None and (deliveries := self._advisor.answer_call(answer)):
            self._deliver_hints(deliveries)

    def _deliver_hints(self, deliveries: Deliveries) -> None:
        kernel, objects = self._kernel, self._objects
        hints, row_count = deliveries.hints, len(deliveries.rows)
        object_ids = array("q", bytes(16 * len(hints)))  # pairs of a hint and its trace entry
        is_sparse = 16 * len(hints) > row_count  # as with a hint per node: most are not in `rows`
        for index in set(deliveries.rows[:, 2].tolist()) if is_sparse else range(len(hints)):
            hint = hints[index]
            object_ids[2 * index] = objects.intern_object(hint)
            object_ids[2 * index + 1] = objects.intern_object(
                entries.Delivery(hint.get_traced_bytes())
            )
        slot_count = 0 if deliveries.words is None else deliveries.words.shape[1]
        kernel.reserve_space(row_count)
        effects = kernel.grow_array("effects", row_count * (1 + slot_count))
        deliveries.write_rows(object_ids, effects)
        if deliveries.words is not None:
            kernel.grow_array("rows", kernel.run["row_count"] + row_count * (1 + slot_count))
            kernel.grow_array("mailboxes", 2 + slot_count, axis=2)
            word_rows = effects[row_count:][: row_count * slot_count].reshape(row_count, -1, 4)
            word_rows[..., 0] = self._tabulate_entries(hints, slot_count).take(
                deliveries.rows[:, 2], 0
            )
            word_rows[..., 1] = deliveries.words
        kernel.call(loop.DELIVER_HINTS, 0, row_count, slot_count)

    def _tabulate_entries(self, hints: list[ReceivedHint], slot_count: int) -> IntArray:
        """Return the ids of the words' trace entries, by hint and slot."""
        entry_ids = np.full((len(hints), slot_count), NO_OBJECT)
        for index, hint in enumerate(hints):
            for slot in hint.shape.list_slots() if hint.shape else ():
                entry_ids[index, slot] = self._objects.intern_object(entries.DeliveredWord(slot))
        return entry_ids
