"""No fault in any job hides a harm or a failed promise, and a resumption gives the usual result.

A seeded sample of the cases runs by default. `GACT_TEST_FAULT_CASES=all` runs each of them, and
`GACT_TEST_FAULT_SEED` draws another sample and other times for the kills.
"""

import os
import random
import sys
from functools import partial
from itertools import product

import pytest

import gact
from gact.campaign.backends import execution
from gact.campaign.outcomes import read_outcomes
from tests.campaign.job_faults import (
    ADVISOR_PROCESS_NAME,
    JobFault,
    execute_faulty_job,
    get_job_kind,
)
from tests.campaign.support import disturb_jobs, run_command

SEED = int(os.environ.get("GACT_TEST_FAULT_SEED", "1"))
SAMPLE_COUNT = 2
FAULTS = "killed-worker", "killed-advisor", "deadline", "full-disk"
JOB_KINDS = "control", "advised", "replicate", "trials", "replay", "verdict"
MODEL = f"""
import ctypes, json, sys

ctypes.CDLL(None).prctl(15, b"{ADVISOR_PROCESS_NAME}")  # PR_SET_NAME

def advise(observation):
    assert observation["time_us"] < %s
    return {{"timeout_ms": 6000}}

if __name__ == "__main__":
    print('{{"ready": true}}', flush=True)
    for call in map(json.loads, sys.stdin):
        print(json.dumps({{"call_id": call["call_id"], "hints": [advise(call)]}}), flush=True)
    sys.exit()

import gact

class Model(gact.Advisor):
    version = "1"  # a resumption needs it if the advisor has a network

    def advise(self, observation):
        return advise(observation)

class BatchModel(gact.BatchAdvisor):
    def create_state(self, context):
        return 0

    def advise_batch(self, observations, states):
        return list(map(advise, observations)), states
"""
CONNECTORS = {
    "python": 'kind = "python", target = "model/model.py:Model"',
    "batch": 'kind = "python", target = "model/model.py:BatchModel"',
    "command": f'kind = "command", directory = "model", argv = ["{sys.executable}", "model.py"]',
    "networked": 'kind = "python", target = "model/model.py:Model", allow_network = true',
}
CAMPAIGN = """
runtime = "sim"
replay_fraction = 1
[[experiments]]
name = "long-timeouts"
[experiments.set]
duration_s = 30
load = {{ rate_per_s = 20, session_count = 1 }}
guard.level = "off"
advisor = {{ {advisor}, latency.p50_ms = 1, seed = 1 }}
faults = [{{ kind = "crash", nodes = "leader", window_s = [12, 26] }}]
simulator.forks = {forks}
[experiments.set.verdict]
mean_latency_factor = 9  # so that only the episode loses
tail_latency_factor = 9
{verdict}
"""
# By the campaign's finding: its `[verdict]` table, and its options.
FINDINGS = {
    "harm": ("", ["--fail-on", "harm"]),
    "promise": ("progress_deadline_ms = 5000", []),
}


def list_cases():
    """An advisor with a network cannot be copied, so it has no trials."""
    cases = [
        (finding, connector, fault, kind)
        for finding, connector, fault, kind in product(FINDINGS, CONNECTORS, FAULTS, JOB_KINDS)
        if fault != "killed-advisor" or kind in ("advised", "replicate", "trials")
        if (connector, kind) != ("networked", "trials")
    ]
    if os.environ.get("GACT_TEST_FAULT_CASES") == "all":
        return cases
    # The sample shares one undisturbed campaign.
    generator = random.Random(SEED)
    settings = get_settings(*generator.choice(cases))
    return generator.sample([x for x in cases if get_settings(*x) == settings], SAMPLE_COUNT)


def get_settings(finding, connector, _fault, kind):
    return finding, connector, kind != "replicate"


def run_campaign(directory, finding, connector, has_forks, end_us=1e9):
    """Return the exit status and the outcome. The advisor raises from `end_us` on.

    Two forks decide nothing, so trials follow. Without forks, replicate pairs do.
    """
    (directory / "model").mkdir(exist_ok=True)
    (directory / "model/model.py").write_text(MODEL % end_us)
    (verdict, options), path = FINDINGS[finding], directory / "campaign.toml"
    forks = "[{ start_s = 8, count = 2 }]" if has_forks else "[]"
    path.write_text(CAMPAIGN.format(advisor=CONNECTORS[connector], forks=forks, verdict=verdict))
    options = "--workers", 2, "--explain", 0, "--no-store", *options
    exit_status = run_command("campaign", path, "-o", directory / "output", *options)
    return exit_status, read_outcomes(directory / "output").outcomes[0]


def describe_result(outcome):
    verdict = outcome.verdict
    statuses = outcome.status, verdict.safety, verdict.liveness, verdict.recovery
    return statuses, verdict.promises, verdict.harms, verdict.differences, verdict.trace_digest


@pytest.fixture(scope="module")
def get_undisturbed_outcome(tmp_path_factory):
    outcomes = {}

    def get_outcome(*key):
        if key not in outcomes:
            exit_status, outcomes[key] = run_campaign(tmp_path_factory.mktemp("undisturbed"), *key)
            assert (exit_status, outcomes[key].verdict.liveness) == (1, "harmed")
            assert outcomes[key].failed_promises == ["progress"] * (key[0] == "promise")
        return outcomes[key]

    return get_outcome


@pytest.mark.parametrize(("finding", "connector", "fault", "kind"), list_cases())
def test_fault_in_a_job_hides_nothing(
    tmp_path, monkeypatch, pytestconfig, get_undisturbed_outcome, finding, connector, fault, kind
):
    def is_target(job):
        if is_match := get_job_kind(job) == kind:
            marker.touch()
        return is_match

    settings = get_settings(finding, connector, fault, kind)
    expected, marker = get_undisturbed_outcome(*settings), tmp_path / "injected"
    with monkeypatch.context() as patch:
        if fault == "deadline":
            disturb_jobs(patch, is_target, fault)
        else:
            patch.setenv("PYTHONPATH", str(pytestconfig.rootpath))  # for the workers
            job_fault = JobFault(fault, kind, SEED, marker, os.getpid())
            patch.setattr(execution, "execute_job", partial(execute_faulty_job, job_fault))
        exit_status, outcome = run_campaign(tmp_path, *settings)
    assert marker.exists()
    assert exit_status in (1, 3)
    assert gact.load_results(tmp_path / "output")["liveness"].item() != "unharmed"
    assert (outcome.status == "finished") == fault.startswith("killed")
    if finding == "promise" and (outcome.directory / "advised").exists():
        assert (exit_status, outcome.failed_promises) == (1, ["progress"])
    if outcome.status != "finished":
        exit_status, outcome = run_campaign(tmp_path, *settings)
    assert (exit_status, describe_result(outcome)) == (1, describe_result(expected))


@pytest.mark.parametrize("connector", sorted({case[1] for case in list_cases()}))
def test_exception_of_the_advisor_is_its_failure(tmp_path, connector):
    exit_status, outcome = run_campaign(tmp_path, "harm", connector, True, end_us=0)
    assert exit_status == 3 and outcome.verdict.has_advisor_failed
    assert outcome.verdict.liveness == "inconclusive"
