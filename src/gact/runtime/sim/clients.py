"""Connects the load generator's sessions to the kernel's links. Clients cost no virtual time."""

from typing import TYPE_CHECKING

import numpy as np

import gact.state.modelled_content  # noqa: F401 (declares its kernels for a preloading process)
from gact.load.generator import LoadGenerator
from gact.native.loader import KernelModule
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Reply
from gact.replication.messages.unions import Message
from gact.runtime.sim.costs import FRAME_BYTES, CostModel
from gact.runtime.sim.kernel import loop
from gact.runtime.sim.kernel.machine import Kernel
from gact.runtime.sim.objects import ObjectTable

if TYPE_CHECKING:
    from gact.runtime.sim import client_kernels as kernels
else:
    kernels = KernelModule("gact.runtime.sim.client_kernels")

_BATCH_WINDOW_US = 1_000
_MAX_SHARED_ROW_COUNT = 16
"""Per submit. An input retains its table of requests until the next garbage collection."""


class ClientDriver:
    """Messages that are sent together and arrive within the least jitter and 1 ms are one input."""

    def __init__(
        self, generator: LoadGenerator, kernel: Kernel, objects: ObjectTable, costs: CostModel
    ) -> None:
        self.generator = generator
        self._kernel = kernel
        self._objects = objects
        jitter_us = int(kernel.arrays.region_jitters_us.min())
        self._model = _BATCH_WINDOW_US + jitter_us, *costs.payload_rates

    def handle_timer(self, time_us: int) -> None:
        if submissions := self.generator.handle_timer(time_us):
            self._send_submissions(time_us, submissions)

    def handle_message(self, time_us: int, sender: int, message: Message) -> None:
        if isinstance(message, Reply) and (
            submissions := self.generator.handle_reply(time_us, sender, message)
        ):
            self._send_submissions(time_us, submissions)

    def _send_submissions(self, time_us: int, submissions: Submissions) -> None:
        if len(submissions.requests) > _MAX_SHARED_ROW_COUNT * len(submissions.submits):
            submissions = submissions.drop_unnamed_requests()
        kernel, submits, count = self._kernel, submissions.submits, len(submissions.submits)
        effects = kernel.grow_array("effects", count)
        kernels.list_transmissions(submits, count, kernel.node_count, FRAME_BYTES, effects)
        kernel.call(loop.TRANSMIT_SUBMISSIONS, time_us, count)
        arrivals_us, batches = kernel.get_session_arrivals(), np.empty((count, 5), np.int64)
        order, batch_indexes = np.empty(count, np.int64), np.empty(count, np.int64)
        batched = np.empty(submits.shape, np.int64)
        inputs = submits, kernel.arrays.effects, count, *self._model
        outputs = arrivals_us, arrivals_us.shape[1], order, batch_indexes, batches, batched
        batch_count, start = kernels.group_arrivals(*inputs, *outputs), 0
        for node, arrival_us, size_bytes, cost_us, end in batches[:batch_count].tolist():
            item = Submissions(batched[start : (start := end)], submissions.requests)
            object_id = self._objects.add_object(item)
            self._objects.set_costs(object_id, size_bytes, cost_us, False)
            kernel.call(loop.PUSH_SUBMISSIONS, arrival_us, node, object_id)
