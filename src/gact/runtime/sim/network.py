"""Writes the network's settings and faults to the kernel's link tables."""

from collections.abc import Iterable

import numpy as np

from gact.core.tcp_model import ALGORITHMS
from gact.faults.conditions import FaultConditions
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.machine import Kernel
from gact.spec.experiment import ExperimentSpec
from gact.spec.network import MAX_EGRESS_DELAY_US
from gact.transport.link_time import CURSOR_COUNT
from gact.units import BYTES_PER_MEGABIT


class Network:
    def __init__(self, kernel: Kernel, spec: ExperimentSpec) -> None:
        self._kernel = kernel
        settings, processes = spec.network.resolve_settings(), kernel.arrays.processes
        processes["region"] = spec.list_address_regions()
        delays_us = np.rint(np.array(settings.round_trip_ms) * 500).astype(np.int64)
        kernel.replace_array("region_delays_us", delays_us)
        regions = range(len(settings.regions))
        jitters_us = [[settings.get_jitter_us(row, other) for other in regions] for row in regions]
        kernel.replace_array("region_jitters_us", np.array(jitters_us, float))
        run, links = kernel.run, spec.list_address_links()
        rates = [link.egress_bytes_per_us for link in links]
        rates += [link.ingress_bytes_per_us for link in links]
        host_bytes_per_us = spec.hardware.host.bandwidth_mbit_per_s * BYTES_PER_MEGABIT / 1e6
        rates += [host_bytes_per_us] * (2 * int(run["host_count"]))
        kernel.replace_array("link_bytes_per_us", np.array(rates))
        run["retransmit_us"] = max(1000, round(1000 * settings.retransmit_timeout_ms))
        run["loss_fraction"] = settings.loss_fraction
        run["max_queue_us"] = MAX_EGRESS_DELAY_US
        run["congestion_control"] = ALGORITHMS[settings.congestion_control]
        shape = len(processes) + spec.load.session_count, kernel.node_count
        kernel.replace_array("connections", layout.allocate_array(shape, layout.CONNECTION))
        if run["host_count"]:
            run["first_stage"] = layout.LEAVING
        elif spec.has_ingress_limit():
            run["first_stage"] = layout.ARRIVING
        link_count = len(rates)
        kernel.replace_array("link_cursors", np.zeros((link_count, CURSOR_COUNT), np.int64))
        kernel.replace_array("throttles", np.zeros((link_count, 0, 2)))

    def update_nodes(self, nodes: Iterable[int], conditions: FaultConditions) -> None:
        kernel, processes = self._kernel, self._kernel.arrays.processes
        for node in nodes:
            rows = conditions.get_link_rows(node)
            kernel.grow_array("link_faults", len(rows), axis=1)[node, : len(rows)] = rows
            processes["link_fault_count"][node] = len(rows)
            processes["is_throttled"][node] = node in conditions.throttles["egress"]
            for link, direction in ((node, "egress"), (len(processes) + node, "ingress")):
                kernel.arrays.throttles[link] = 0
                if (limits := conditions.throttles[direction].get(node)) is not None:
                    kernel.grow_array("throttles", len(limits), axis=1)[link, : len(limits)] = (
                        limits
                    )
