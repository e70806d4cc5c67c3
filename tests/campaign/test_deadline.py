"""A campaign that a deadline stops has true results, and a resumption completes it."""

from math import inf

import pytest
from msgspec.structs import replace

import gact
from gact.campaign.analysis.findings import compute_findings
from gact.campaign.jobs import build_jobs
from gact.campaign.outcomes import read_outcomes
from gact.campaign.scheduling import supervisor
from gact.campaign.scheduling.deadline import Deadline, parse_duration_s, rank_seeds
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.errors import InputError
from gact.report.page import write_report
from tests.campaign.support import WAITING_MODEL, run_gact, write_campaign
from tests.campaign.test_scheduler import (
    MACHINE,
    create_job,
    finish_job,
    start_attempts,
    start_jobs,
)

SEEDS = """
runtime = "sim"
replay_fraction = 0
[[experiments]]
file = "base.toml"
sweep = { seed = "1-3", "advisor.kind" = ["good", "silent"] }
"""
HARMFUL = """
runtime = "sim"
replay_fraction = 0
[[experiments]]
file = "base.toml"
[experiments.set]
guard.level = "off"
advisor = { kind = "scripted", phases = [{ batch_limit = 1 }] }
"""
# The run of the second seed never ends.
ONE_SLOW_SEED = """
runtime = "sim"
replay_fraction = 0
[[experiments]]
file = "base.toml"
set = { "advisor.kind" = "python", "advisor.target" = "model.py:Model" }
sweep = { seed = "1-2" }
"""


@pytest.mark.parametrize(
    ("text", "expected_s"), [("8h", 28_800), ("1h30m", 5400), (" 1.5 H ", 5400), ("2min 5s", 125)]
)
def test_duration_is_parsed(text, expected_s):
    assert parse_duration_s(text) == expected_s


@pytest.mark.parametrize("text", ["8", "", "0s", "-1h", "07:00", "8hours", "1d"])
def test_other_text_is_refused(text):
    with pytest.raises(InputError, match="expected a duration"):
        parse_duration_s(text)


def test_each_finding_gets_its_first_pair_before_any_gets_its_second(tmp_path):
    plan = gact.load_campaign(write_campaign(tmp_path, SEEDS))
    jobs = [job for job in build_jobs(plan) if job.kind == "run"]
    jobs = [
        replace(x, estimate=replace(x.estimate, wall_s=x.spec.seed, memory_bytes=1)) for x in jobs
    ]
    scheduler = Scheduler(jobs, 0, 9, Deadline(inf, rank_seeds(plan, build_jobs(plan))))
    scheduler.update_hosts(MACHINE, 0)
    assert [item.job.spec.seed for item in start_attempts(scheduler)] == [1, 1, 1, 2, 2, 2, 3, 3, 3]


def test_first_pairs_precede_confirmations_and_those_the_weakest_bounds():
    bounds = {"tight": 0.1, "weak": 0.6, "open": None}
    jobs = [create_job(f"{name}.verdict", kind="verdict") for name in bounds]
    scheduler = Scheduler(
        [*jobs, create_job("first"), create_job("long", 99)], 0, 3, Deadline(inf, {})
    )
    scheduler.update_hosts(MACHINE, 0)
    scheduler.limit_duration(50)
    for attempt, (name, bound) in zip(start_attempts(scheduler), bounds.items(), strict=True):
        scheduler.repeat_job(attempt, attempt.job, [create_job(name)], [], bound)
    assert start_jobs(scheduler) == ["first", "open", "weak"]
    finish_job(scheduler, "first")
    assert start_jobs(scheduler) == ["tight"]


def test_unconfirmed_harm_is_inconclusive_until_a_resumption_confirms_it(tmp_path, monkeypatch):
    serve_requests = supervisor.Supervisor._serve_requests

    def pass_deadline(self, *arguments):
        serve_requests(self, *arguments)
        self._scheduler.deadline = Deadline(0, {})

    plan, output = gact.load_campaign(write_campaign(tmp_path, HARMFUL)), tmp_path / "output"
    with monkeypatch.context() as patch:
        patch.setattr(supervisor.Supervisor, "_serve_requests", pass_deadline)
        summary = gact.run_campaign(plan, output, 2, deadline_s=600)
    assert (summary.pending_count, summary.liveness["inconclusive"]) == (1, 1)
    assert "1 pending" in write_report(output, read_outcomes(output)).read_text()
    assert gact.run_campaign(plan, output, 2, deadline_s=600).liveness["harmed"] == 1
    assert not list(output.rglob("provisional.json"))
    gact.run_campaign(plan, tmp_path / "whole", 2)
    [resumed], [whole] = (read_outcomes(x).outcomes for x in (output, tmp_path / "whole"))
    assert resumed.verdict.differences == whole.verdict.differences


def test_finding_whose_slowest_run_was_stopped_is_not_unharmed(tmp_path, monkeypatch):
    check_deadline, verdicts = supervisor.Supervisor._check_deadline, []

    def pass_deadline(self):
        self._scheduler.deadline = Deadline(0 if verdicts else inf, {})
        return check_deadline(self)

    model = WAITING_MODEL.replace("next(calls) == 5", "next(calls) == 25 and self.seed == 2")
    setup = "    def setup(self, context):\n        self.seed = context.seed\n"
    (tmp_path / "model.py").write_text(model + setup)
    monkeypatch.setattr(supervisor.Supervisor, "_check_deadline", pass_deadline)
    observer = CampaignObserver()
    observer.handle_verdict = verdicts.append
    plan = gact.load_campaign(write_campaign(tmp_path, ONE_SLOW_SEED))
    summary = gact.run_campaign(plan, tmp_path / "output", 4, observer=observer, deadline_s=600)
    assert (summary.pending_count, summary.liveness["unharmed"]) == (1, 1)
    [finding] = compute_findings(read_outcomes(tmp_path / "output").outcomes)
    assert finding.decision.statuses["liveness"] == "inconclusive"


def test_deadline_stops_the_trial_of_an_advisor(tmp_path):
    setup = "    def setup(self, context):\n        signal.pause()\n"
    (tmp_path / "model.py").write_text(WAITING_MODEL + setup)
    plan = gact.load_campaign(write_campaign(tmp_path, ONE_SLOW_SEED))
    summary = gact.run_campaign(plan, tmp_path / "output", 2, deadline_s=1)
    assert (summary.pending_count, summary.errors) == (2, {})


def test_live_run_that_would_end_too_late_does_not_start(tmp_path, monkeypatch):
    monkeypatch.setattr(
        supervisor.Supervisor, "_start_execution", lambda *_: pytest.fail("started")
    )
    plan = gact.load_campaign(write_campaign(tmp_path, SEEDS), {"duration_s": 900}, "live")
    assert gact.run_campaign(plan, tmp_path / "output", 2, deadline_s=600).pending_count == 6


def test_command_reports_what_did_not_run(tmp_path):
    arguments = "campaign", write_campaign(tmp_path), "-o", tmp_path / "output", "--deadline", "1s"
    output = run_gact(*arguments, exit_status=3).stdout
    assert "0 of 2 experiments finished, 2 pending" in output and "The deadline has" in output
    assert (tmp_path / "output/report.html").exists()
