"""The compiled kernel checks no index and no overflow, so these tests also interpret its source."""

import numpy as np
import pytest
from msgspec.structs import astuple

from gact.runtime.sim.kernel import loop
from gact.runtime.sim.kernel.layout import Arrays
from gact.runtime.sim.kernel.machine import Kernel
from tests.runtime.sim.runs import build_spec, compute_digest


class CheckedRecord:
    def __init__(self, record):
        vars(self)["record"] = record

    def __getitem__(self, name):
        return self.record[name].item()

    def __setitem__(self, name, value):
        self.record[name] = value

    __getattr__, __setattr__ = __getitem__, __setitem__


class CheckedArray:
    """Refuses negative indexes, and returns Python's integers, which do not overflow."""

    def __init__(self, array):
        self.array = array

    def __len__(self):
        return len(self.array)

    def __getattr__(self, name):
        return getattr(self.array, name)

    def __getitem__(self, index):
        item = self.array[check_index(index)]
        if isinstance(item, np.ndarray):
            return CheckedArray(item)
        return CheckedRecord(item) if isinstance(item, np.void) else item.item()

    def __setitem__(self, index, value):
        self.array[check_index(index)] = value


def check_index(index):
    assert (min(index) if isinstance(index, tuple) else index) >= 0
    return index


def interpret_kernel(monkeypatch):
    initialize = Kernel.__init__

    def initialize_interpreted(kernel, *arguments):
        def call_kernel(table, *command):
            arrays = Arrays(*map(CheckedArray, astuple(kernel.arrays)))
            arrays.streams = kernel.arrays.streams
            with np.errstate(over="ignore"):  # the random streams wrap around
                loop.write_exit(arrays, command[0], loop.execute_command(arrays, *command))

        initialize(kernel, *arguments)
        assert callable(kernel._entry_point)
        kernel._entry_point = call_kernel

    monkeypatch.setattr(Kernel, "__init__", initialize_interpreted)


@pytest.mark.parametrize(
    ("behavior", "host_count"),
    [("equivocate", None), ("replay-messages", None), ("selective-send", None), ("silent", 3)],
)
def test_interpreted_kernel_stays_in_bounds_and_gives_the_same_trace(
    tmp_path, monkeypatch, behavior, host_count
):
    spec = build_spec(
        cluster={"node_count": 7, "direct_broadcast_bytes": 0, "snapshot_interval_block_count": 4},
        network={"preset": "wan", "loss_fraction": 0.01},
        hardware={"clock_drift_ppm": 1_000, "host_count": host_count},
        byzantine=[{"behavior": behavior, "nodes": "6"}],
        faults=[
            {"kind": "bandwidth", "nodes": "all", "bandwidth_mbit_per_s": 1, "window_s": [1, 12]},
            {"kind": "slow_disk", "nodes": "1", "delay_ms": 900, "window_s": [2, 5]},
            {"kind": "power_loss", "nodes": "leader", "window_s": [4, 10], "restart_disk": "empty"},
            {"kind": "pause", "nodes": "2", "window_s": [13, 15]},
            {"kind": "full_disk", "nodes": "3", "window_s": [16, 17]},
        ],
    )
    digest = compute_digest(spec, tmp_path / "compiled")
    interpret_kernel(monkeypatch)
    assert compute_digest(spec, tmp_path / "interpreted") == digest
