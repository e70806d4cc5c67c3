"""Real guards that are driven in lock step, without consensus."""

import json
import sys
import time
from collections import deque

from msgspec.structs import replace

from gact.advisors.calls.reports import encode_report
from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.advisors.hosting.sim import open_sim_advisor
from gact.guard.policy import build_policy
from gact.runtime.launcher.advisor_host import AdvisorHost
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.guard.builders import OBSERVATION, Guard

NODES = range(7)
COMMAND_FUNCTIONS = """
import json, sys
calls = []
def report_ready():
    print('{"ready": true}', flush=True)
def read_call():
    calls.append(json.loads(sys.stdin.readline() or sys.exit()))
    return calls[-1]
def send_answer(*hints, index=-1):
    print(json.dumps({"call_id": calls[index]["call_id"], "hints": hints}), flush=True)
"""


def create_spec(directory, /, **advisor):
    return build_experiment({"cluster": {"node_count": 7}, "advisor": advisor}, "test", directory)


def create_command(source, is_ready=True):
    source = COMMAND_FUNCTIONS + "report_ready()\n" * is_ready + source
    return {"kind": "command", "argv": [sys.executable, "-u", "-c", source]}


def write_files(directory, contents_by_name):
    for name, content in contents_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


def start_advisor_host(spec, directory, is_recorded=True, is_released=True):
    host = AdvisorHost(
        AdvisorLaunch(
            spec=spec,
            config=build_cluster_config(spec),
            cluster_directory=str(directory),
            run_directory=str(directory),
            is_recorded=is_recorded,
        )
    )
    if is_released:
        host.group.release_processes(time.time_ns())
    return host


def read_status(directory):
    return json.loads((directory / "advisor" / "status.json").read_text())


def observe_and_answer(advisor, reports, decisions):
    for deliveries in advisor.observe_reports(reports, decisions):
        yield from filter(None, (deliveries, advisor.answer_call()))


class GuardGroup:
    def __init__(self, directory, /, is_replay=False, **advisor):
        spec = create_spec(directory, **advisor)
        config = build_cluster_config(spec)
        self.guards = [Guard(build_policy(spec.guard, config), node) for node in NODES]
        self.advisor = open_sim_advisor(spec, config, directory, is_replay)
        self.round = 0
        self.wakeups_us = deque(maxlen=1)
        self.advisor.schedule_wakeup = self.wakeups_us.append

    def deliver_hints(self, deliveries):
        for node, arrival_us, index in deliveries.rows.tolist() if deliveries else ():
            self.guards[node].deliver_hint(arrival_us, deliveries.hints[index])

    def evaluate_node(self, node, time_us, **fields):
        if self.wakeups_us and self.wakeups_us[0] <= time_us:
            self.deliver_hints(self.advisor.start_waiting_call(self.wakeups_us.pop()))
            self.deliver_hints(self.advisor.answer_call())
        observation = replace(
            OBSERVATION,
            node=node,
            time_us=time_us,
            round=self.round,
            committed_height=self.round,
            **fields,
        )
        decision = self.guards[node].evaluate(observation)
        reports = encode_report(time_us, decision)
        for deliveries in observe_and_answer(self.advisor, reports, [decision]):
            self.deliver_hints(deliveries)
        return decision.outcome

    def run_round(self, nodes=NODES, **fields):
        self.round += 1
        return [self.evaluate_node(node, self.round * 400_000, **fields) for node in nodes]

    def run_and_close(self, round_count):
        """Return the outcomes by round, then by node."""
        try:
            return [self.run_round() for _ in range(round_count)]
        finally:
            self.advisor.close()
