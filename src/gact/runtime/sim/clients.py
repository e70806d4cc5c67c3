"""Connects the load generator's sessions to the kernel's links. Clients cost no virtual time."""

from typing import TYPE_CHECKING

import numpy as np

import gact.state.modelled_content  # noqa: F401 (declares its kernels for a preloading process)
from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.load.generator import LoadGenerator
from gact.native.loader import KernelModule
from gact.node.inputs import Submissions
from gact.node.submit_inbox import compute_answer_wait_us
from gact.replication.mempool import submit_row
from gact.replication.messages.clients import Reply
from gact.replication.messages.unions import Message
from gact.runtime.sim.costs import FRAME_BYTES, CostModel
from gact.runtime.sim.kernel import loop
from gact.runtime.sim.kernel.machine import Kernel
from gact.runtime.sim.objects import ObjectTable
from gact.runtime.submit_waits import list_submit_waits_us
from gact.spec.experiment import ExperimentSpec
from gact.state.requests import RequestBuffer

if TYPE_CHECKING:
    from gact.runtime.sim import client_kernels as kernels
else:
    kernels = KernelModule("gact.runtime.sim.client_kernels")


class ClientDriver:
    """A submit in transit is an object id, which indexes its row here. See `kernel.inboxes`."""

    def __init__(
        self,
        generator: LoadGenerator,
        kernel: Kernel,
        objects: ObjectTable,
        costs: CostModel,
        spec: ExperimentSpec,
        config: ClusterConfig,
    ) -> None:
        self.generator = generator
        self._kernel = kernel
        self._objects = objects
        rates = costs.list_submit_rates(config)
        waits_us = compute_answer_wait_us(config), list_submit_waits_us(spec, config)
        self._model = kernel.node_count, FRAME_BYTES, *rates, *waits_us
        self._submits = np.zeros((0, submit_row.WIDTH), np.int64)
        self._replace_requests(0)

    def handle_timer(self, time_us: int) -> None:
        if submissions := self.generator.handle_timer(time_us):
            self._send_submissions(time_us, submissions)

    def handle_message(self, time_us: int, sender: int, message: Message) -> None:
        if isinstance(message, Reply) and (
            submissions := self.generator.handle_reply(time_us, sender, message)
        ):
            self._send_submissions(time_us, submissions)

    def take_submissions(self, count: int) -> Submissions:
        """Return the input of the pending step, which has the first `count` of `submit_ids`."""
        submits = self._submits.take(self._kernel.arrays.submit_ids[:count], 0)
        order = submits[:, submit_row.SESSION].argsort(kind="stable")
        return Submissions(submits.take(order, 0), self._requests.view_requests())

    def release_requests(self) -> None:
        """Call this after a garbage collection, to keep only the requests in transit."""
        object_ids, requests = np.concatenate(self._object_ids), self._requests
        object_ids = object_ids[self._kernel.arrays.objects["is_marked"][object_ids] != 0]
        self._replace_requests(requests.count)
        in_transit = Submissions(self._submits[object_ids], requests.view_requests())
        self._store_submissions(in_transit, object_ids)

    def _replace_requests(self, capacity: int) -> None:
        self._requests, self._sources = RequestBuffer(capacity), np.empty(capacity, np.int64)
        self._object_ids = [np.empty(0, np.int64)]  # of the submits that name `_requests`

    def _send_submissions(self, time_us: int, submissions: Submissions) -> None:
        kernel, submits, count = self._kernel, submissions.submits, len(submissions.submits)
        object_ids = self._objects.allocate_ids(count)
        if (added_count := len(kernel.arrays.objects) - len(self._submits)) > 0:
            self._submits = np.pad(self._submits, ((0, added_count), (0, 0)))
        self._store_submissions(submissions, object_ids)
        rows = kernel.grow_array("effects", 2 * count)
        kernels.describe_messages(submits, object_ids, count, *self._model, rows)
        kernel.reserve_space(count)
        kernel.call(loop.SEND_SUBMITS, time_us, count)

    def _store_submissions(self, submissions: Submissions, object_ids: IntArray) -> None:
        inputs = submissions.submits, submissions.requests.rows, object_ids, len(object_ids)
        while True:
            buffer, sources = self._requests, self._sources
            start, outputs = buffer.count, (self._submits, buffer.rows)
            end = kernels.store_submits(*inputs, *outputs, start, len(sources), sources)
            if end <= len(sources):
                break
            self._requests = buffer.copy_rows(np.arange(start), 2 * end)
            self._sources = np.empty(2 * end, np.int64)
        buffer.owners[start:end] = submissions.requests.owners.take(sources[start:end])
        buffer.count = end
        self._object_ids.append(object_ids)
