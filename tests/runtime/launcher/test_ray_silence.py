"""A Ray host's silence voids a run. The host is a mock, and the time is virtual."""

import time
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.saturation import find_saturation
from gact.spec.loading import build_experiment

METHODS = ("release_nodes", "apply_transition", "poll_nodes", "are_nodes_caught_up", "get_report")


@pytest.mark.parametrize("is_agent_busy", [False, True])
@pytest.mark.parametrize("slow_method", ["get_time_ns", *METHODS])
def test_delay_of_any_call_is_silence_unless_the_agent_acted_on_its_nodes(
    monkeypatch, tmp_path, slow_method, is_agent_busy
):
    pytest.importorskip("ray")
    from gact.runtime.launcher import ray_agent, ray_host

    delays_s = {}
    clock = SimpleNamespace(monotonic=lambda: sum(delays_s.values()), time_ns=time.time_ns)
    for module in (ray_agent, ray_host):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(ray_host, "ray", MagicMock(get=lambda call: call))
    host = ray_host.RayHost(build_experiment({}), tmp_path, "127.0.0.1", range(4), None)

    def execute_method(method, *arguments):
        if method == slow_method and is_agent_busy:
            delays_s[method] = 12
        if method == "get_report":
            host.request_stop(0)
            return HostReport(address=host.address, nodes="0-3")
        return 0 if method == "get_time_ns" else {}

    def submit_call(method, *arguments):
        if slow_method in (method, *arguments) and not is_agent_busy:
            delays_s[slow_method] = 12
        if method != "time_call":
            return execute_method(method)
        agent = SimpleNamespace(**{arguments[0]: lambda *_: execute_method(arguments[0])})
        return ray_agent.RayAgent.time_call(agent, *arguments)

    monkeypatch.setattr(host, "submit_call", submit_call)
    host.acknowledged_height = 1
    host.queue_transition(MagicMock())
    [report] = host.supervise_nodes(time.time_ns() - 10**9)
    is_excused = is_agent_busy and slow_method in ("release_nodes", "apply_transition")
    assert report.failures == ([] if is_excused else ["its host did not answer for 12.0 s"])


@pytest.mark.parametrize("error_name", ["OutOfMemoryError", "NodeDiedError", "RayActorError"])
@pytest.mark.parametrize("failed_probe_count", [2, 1000])
def test_host_has_returned_only_when_a_new_agent_answers(
    monkeypatch, tmp_path, error_name, failed_probe_count
):
    ray = pytest.importorskip("ray")
    from gact.runtime.launcher import ray_host

    def get_result(method):
        methods.append(method)
        if method == "poll_nodes":
            host.request_stop(20)
            raise getattr(ray.exceptions, error_name)("killed")
        if method == "probe" and methods.count("probe") <= failed_probe_count:
            raise ray.exceptions.RayActorError(error_msg="Traceback\nNotADirectoryError")
        return {"get_time_ns": 0, "get_report": HostReport(address="", nodes="")}.get(method, {}), 0

    methods, delays_s = [], []
    clock = SimpleNamespace(
        monotonic=lambda: sum(delays_s), time_ns=time.time_ns, sleep=delays_s.append
    )
    monkeypatch.setattr(ray_host, "time", clock)
    monkeypatch.setattr(ray_host, "ray", MagicMock(get=get_result, exceptions=ray.exceptions))
    host = ray_host.RayHost(build_experiment({}), tmp_path, "127.0.0.1", range(4), None)
    monkeypatch.setattr(host, "submit_call", lambda _, method="probe", *arguments: method)
    report, *later_reports = host.supervise_nodes(time.time_ns())
    has_returned = failed_probe_count == 2
    assert len(later_reports) == has_returned
    expected = "returned at" if has_returned else "did not return: its agent cannot start: NotADir"
    assert expected in report.warnings[0]


@pytest.mark.parametrize(
    ("silence_s", "period_s", "is_void"), [(1.3, 2.8, True), (1.3, 20, False), (0.3, 0.5, False)]
)
def test_repeated_silences_add_up(monkeypatch, tmp_path, silence_s, period_s, is_void):
    pytest.importorskip("ray")
    from gact.runtime.launcher import ray_host

    delays_s = []
    clock = SimpleNamespace(monotonic=lambda: sum(delays_s), time_ns=time.time_ns)
    monkeypatch.setattr(ray_host, "time", clock)
    monkeypatch.setattr(ray_host, "ray", MagicMock(get=lambda call: call))
    host = ray_host.RayHost(build_experiment({}), tmp_path, "127.0.0.1", range(4), None)
    results = {"get_time_ns": 0, "get_report": HostReport(address=host.address, nodes="0-3")}

    def submit_call(_, method, *arguments):
        delays_s.append(silence_s * (method == "poll_nodes"))
        if sum(delays_s) > 8 * period_s:
            host.request_stop(0)
        return results.get(method, {}), 0

    monkeypatch.setattr(host, "submit_call", submit_call)
    monkeypatch.setattr(host._wakeup, "wait", lambda _: delays_s.append(period_s - silence_s))
    [report] = host.supervise_nodes(time.time_ns())
    assert len(report.failures) == is_void
    assert len(list(find_saturation(report, []))) == (silence_s > 0.5 and not is_void)
