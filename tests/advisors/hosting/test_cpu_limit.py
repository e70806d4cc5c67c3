import asyncio
import json
import os
import threading
import time

import psutil
import pytest

from gact.advisors.answers import read_answers
from gact.advisors.hosting.cpu_limit import CpuLimit
from tests.advisors.builders import create_command, create_spec, read_status, start_advisor_host
from tests.advisors.hosting.test_host import exchange_rounds
from tests.advisors.hosting.test_sandbox import mechanisms  # noqa: F401
from tests.runtime.launcher.processes import wait_until

pytestmark = pytest.mark.usefixtures("mechanisms", "two_cores")

# It reports its scheduling when that changes, or after `timeout_s`. A demoted advisor's children
# exit first: they would take the little CPU time that a busy host leaves for its answers.
SPINNING_COMMAND = """
import contextlib, json, mmap, os, sys, time
stop_flag = mmap.mmap(-1, 1)
for _ in range({process_count}):
    if not os.fork():
        if {has_sessions}:
            os.setsid()
        while not stop_flag[0]:
            pass
        os._exit(0)
end_s = time.monotonic() + {timeout_s}
while time.monotonic() < end_s and os.sched_getscheduler(0) != os.SCHED_IDLE:
    time.sleep(0.05)
if os.sched_getscheduler(0) == os.SCHED_IDLE:
    stop_flag[0] = 1
    for _ in range({process_count}):
        os.wait()
report_ready()
while read_call():
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    state = os.sched_getscheduler(0) == os.SCHED_IDLE, len(os.sched_getaffinity(0))
    send_answer(state)
"""
LATER_SESSION = """
import os
report_ready()
read_call()
send_answer("")
if os.fork():
    os.wait()
    os._exit(0)
os.setsid()
"""


@pytest.fixture
def two_cores():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    yield
    os.sched_setaffinity(0, cores)


def start_spinning_host(directory, process_count, timeout_s, has_sessions=False):
    source = SPINNING_COMMAND.format(
        process_count=process_count, timeout_s=timeout_s, has_sessions=has_sessions
    )
    spec = create_spec(directory, **create_command(source, is_ready=False))
    return start_advisor_host(spec, directory, is_recorded=not has_sessions)


@pytest.mark.parametrize(
    ("process_count", "timeout_s", "is_demoted"), [(3, 1, False), (6, 20, True)]
)
def test_only_an_oversubscribing_advisor_loses_its_priority(
    tmp_path, process_count, timeout_s, is_demoted
):
    host = start_spinning_host(tmp_path, process_count, timeout_s)
    try:
        asyncio.run(exchange_rounds(tmp_path, 2))
    finally:
        host.stop()
    core_count = 1 if is_demoted else len(os.sched_getaffinity(0))
    assert json.loads(list(read_answers(tmp_path))[-1].lines[0]) == [is_demoted, core_count]


def test_advisor_that_takes_a_cpu_share_per_session_is_ended(tmp_path):
    host = start_spinning_host(tmp_path, 3, 20, has_sessions=True)
    try:
        wait_until(lambda: read_status(tmp_path)["state"] != "ok")
    finally:
        host.stop()
    assert "limit of 2 runnable process sessions" in read_status(tmp_path)["message"]


@pytest.mark.skipif(not os.path.exists("/proc/self/autogroup"), reason="it needs autogroups")
@pytest.mark.parametrize("prefix", ["", LATER_SESSION], ids=["first", "later"])
def test_autogroup_of_an_oversubscribing_advisor_loses_its_priority(tmp_path, prefix):
    source = SPINNING_COMMAND.format(process_count=6, timeout_s=20, has_sessions=False)
    source = source.replace(
        "os.sched_getscheduler(0) != os.SCHED_IDLE", "'nice 19' not in open(PATH).read()"
    ).replace("(state)", "(int(open(PATH).read().split()[-1]))")
    source = prefix + (source.replace("report_ready()", "") if prefix else source)
    keys = create_command("PATH = '/proc/self/autogroup'" + source, is_ready=False)
    spec = create_spec(tmp_path, response_timeout_s=30, **keys)
    host = start_advisor_host(spec, tmp_path)
    try:
        asyncio.run(exchange_rounds(tmp_path, 2))
    finally:
        host.stop()
    assert list(read_answers(tmp_path))[-1].lines == [b"19"]


def test_scan_of_many_threads_takes_a_small_fraction_of_a_core():
    limit, is_finished = CpuLimit(2), threading.Event()
    limit._max_runnable_count = 1000  # this process must keep its priority
    for _ in range(500):
        threading.Thread(target=is_finished.wait, daemon=True).start()
    time.sleep(0.5)
    durations_s = []
    for _ in range(5):
        start_s = time.thread_time()
        limit.enforce_limit([psutil.Process()])
        durations_s.append(time.thread_time() - start_s)
    is_finished.set()
    assert sum(durations_s[1:]) < durations_s[0] / 2
