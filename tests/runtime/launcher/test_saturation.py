import subprocess
import sys
import time

import pytest

from gact.evidence.manifest import FaultRecord
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.monitor import HostSample, LoadMonitor, LoadSample
from gact.runtime.launcher.saturation import (
    find_load_saturation,
    find_saturation,
    list_transition_times_us,
)
from gact.spec.loading import build_experiment

# Busy fraction, wait fraction, sync fraction, and the cores of eight that the nodes use.
STEADY = (0.4, 0.1, 0, 3)
CATCHING_UP = (0.99, 0.8, 0, 7)
OUTSIDE_LOAD = (0.99, 0.5, 0, 3)
QUOTA = (0.3, 0.8, 0, 2)


def list_signs(rows, transitions_s=(), memory_fraction=0.5):
    samples = [
        HostSample(index * 1_000_000, busy, memory_fraction, wait, 0, 0, sync, used_core_count)
        for index, (busy, wait, sync, used_core_count) in enumerate(rows)
    ]
    host = HostReport(address="a", nodes="0", core_count=8, samples=samples)
    return list(find_saturation(host, [time_s * 1_000_000 for time_s in transitions_s]))


@pytest.mark.parametrize(
    ("fractions", "expected"),
    [
        ([(0.99, 0.3)] * 5, ["host a: nodes waited for CPU from 0 s to 4 s"]),
        ([(0, 0), *[(0.1, 0.9)] * 5], ["host a: nodes waited for CPU from 1 s to 5 s"]),
        ([*[(0.99, 0.3)] * 4, (0.5, 0.3)] * 3, []),
        ([(1.0, 0.01)] * 9, []),
    ],
)
def test_saturation_needs_sustained_waiting(fractions, expected):
    assert list_signs([(busy, wait, 0, 8) for busy, wait in fractions]) == expected


@pytest.mark.parametrize(
    ("sync_fraction", "expected"),
    [(2.0, ["host a: nodes waited for the disk or CPU from 0 s to 11 s"]), (1.0, [])],
)
def test_alternating_waits_for_the_disk_and_cpu_add_up(sync_fraction, expected):
    phases = [(0.6, 0), (0, 0), (0, sync_fraction)] * 4  # a sync is counted when it ends
    assert list_signs([(0.4, wait, sync, 3) for wait, sync in phases]) == expected


@pytest.mark.parametrize(
    ("rows", "transition_s", "is_saturated"),
    [
        ([STEADY] * 40 + [CATCHING_UP] * 25 + [STEADY] * 10, 40, False),
        ([STEADY] * 40 + [(0.99, 0.95, 0.05, 7)] * 25 + [STEADY] * 10, 40, False),
        ([STEADY] * 40 + [CATCHING_UP] * 25 + [STEADY] * 10, 20, False),
        ([STEADY] * 40 + [CATCHING_UP] * 25 + [STEADY] * 10, 5, True),
        ([STEADY] * 40 + [CATCHING_UP] * 25 + [STEADY] * 10, 50, True),
        ([STEADY] * 40 + [CATCHING_UP] * 70 + [STEADY] * 10, 40, True),
        ([STEADY] * 40 + [CATCHING_UP] * 25, 40, True),
        ([STEADY] * 40 + [OUTSIDE_LOAD] * 25 + [STEADY] * 10, 40, True),
        ([STEADY] * 40 + [QUOTA] * 25 + [STEADY] * 10, 40, True),
        ([CATCHING_UP] * 20 + [STEADY] * 5 + [CATCHING_UP] * 20 + [STEADY] * 10, 25, True),
    ],
)
def test_only_a_catch_up_may_use_all_cores(rows, transition_s, is_saturated):
    assert bool(list_signs(rows, [transition_s])) == is_saturated


def test_catch_up_does_not_excuse_a_lack_of_memory():
    expected = ["host a: less than 2% of memory was available from 0 s to 9 s"]
    assert list_signs([STEADY] * 10, [0], memory_fraction=0.01) == expected


def test_transitions_exclude_the_start_and_the_end_of_the_run():
    spec = build_experiment(
        {
            "duration_s": 60,
            "load": {"bursts": [{"window_s": [40, 45]}]},
            "byzantine": [{"window_s": [0, 20]}],
        }
    )
    faults = [
        FaultRecord(index=0, kind="crash", nodes=(1,), start_us=900, end_us=None),
        FaultRecord(index=-1, kind="crash", nodes=(2,), start_us=5_000_000, end_us=9_000_000),
    ]
    expected_us = [time_s * 1_000_000 for time_s in (5, 9, 20, 40, 45)]
    assert list_transition_times_us(spec, faults) == expected_us


@pytest.mark.parametrize(
    ("fractions", "is_saturated"),
    [
        ([0.3] * 2 + [0.99] * 6 + [0.3] * 20, True),
        ([0.3] * 12 + [0.99] * 6 + [0.3] * 10, False),  # it drains the backlog of a fault
        ([0.3] * 12 + [0.99] * 16, True),
        ([0.8] * 28, False),
    ],
)
def test_load_process_that_is_never_idle_is_saturated(fractions, is_saturated):
    samples = [LoadSample(index * 1_000_000, value) for index, value in enumerate(fractions)]
    assert len(list(find_load_saturation(samples, [10_000_000]))) == is_saturated


@pytest.mark.parametrize(("statement", "is_busy"), [("while True: pass", True), ("input()", False)])
def test_load_monitor_tells_a_busy_process_from_an_idle_one(statement, is_busy):
    command = [sys.executable, "-c", f"print(flush=True)\n{statement}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        monitor = LoadMonitor(process.pid)
        while not monitor.samples:
            monitor.take_sample_if_due(time.monotonic_ns() // 1000)
            time.sleep(0.1)
        process.kill()
    assert (monitor.samples[0].runnable_fraction > 0.5) == is_busy
