import os
import subprocess
import sys
import time

import psutil

from gact.advisors.hosting.cpu_limit import CpuLimit


def start_sleeping_threads(request, thread_count):
    source = f"""
import _thread, time
_thread.stack_size(1 << 18)
for _ in range({thread_count}):
    _thread.start_new_thread(time.sleep, (600,))
time.sleep(1)
print(flush=True)
input()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = subprocess.Popen([sys.executable, "-c", source], **pipes)
    request.addfinalizer(process.communicate)
    request.addfinalizer(process.kill)
    assert process.stdout.readline()
    return psutil.Process(process.pid)


def test_scan_time_per_thread_does_not_grow_with_the_thread_count(request):
    """The pause after a scan, in which an advisor keeps its priority, is 20 times as long."""

    def measure_scan_s(process):
        limit, start_s = CpuLimit(2), time.thread_time()
        limit.enforce_limit([process])
        return (time.thread_time() - start_s) / process.num_threads()

    small, large = ([start_sleeping_threads(request, count)] * 3 for count in (100, 3500))
    assert min(map(measure_scan_s, large)) < 4 * min(map(measure_scan_s, small))


def test_advisor_with_too_many_sleeping_threads_loses_its_priority(request, monkeypatch):
    monkeypatch.setattr("gact.advisors.hosting.cpu_limit._MAX_THREAD_COUNT", 20)
    process = start_sleeping_threads(request, 20)
    CpuLimit(2).enforce_limit([process])
    assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE


def test_cpu_time_of_the_advisor_ends_the_pause_between_scans(request, monkeypatch):
    monkeypatch.setattr("gact.advisors.hosting.cpu_limit._SCAN_TIME_FRACTION", 1e-9)
    process, limit = start_sleeping_threads(request, 20), CpuLimit(2)
    limit.enforce_limit([process])
    limit._max_runnable_count = -1  # the next scan demotes it
    limit.enforce_limit([process])
    assert os.sched_getscheduler(process.pid) != os.SCHED_IDLE
    monkeypatch.setattr(process, "cpu_times", lambda: (60, 0, 0, 0))
    limit.enforce_limit([process])
    assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE
