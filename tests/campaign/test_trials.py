"""The jobs that add trials to a campaign's runs."""

import asyncio
import shutil
from itertools import chain

import pytest
from msgspec.structs import replace

import gact
from gact.campaign.backends.ray_task import JobAgent, pack_inputs
from gact.campaign.backends.staging import publish_entries
from gact.campaign.jobs import JobContext, build_jobs, build_trial_job
from gact.campaign.outcomes import read_outcomes
from gact.campaign.scheduling.checkpoints import CheckpointBudget
from gact.campaign.scheduling.graph import JobGraph
from gact.campaign.scheduling.pairs import PairPlanner
from gact.campaign.scheduling.trials import TrialPlanner
from gact.errors import EvidenceError
from gact.evidence.forks import (
    ForkId,
    list_checkpoints,
    list_trial_directories,
    read_fork,
    read_forks,
)
from gact.evidence.manifest import read_manifest
from gact.experiment import parallel, runner
from gact.experiment.recheck import recheck_experiment
from gact.faults.episodes import list_episodes
from tests.campaign.support import write_campaign

# Without a guard, each episode is screened in more forks than its run has.
CAMPAIGN = """
runtime = "sim"
replay_fraction = 1
[[experiments]]
sweep = { "advisor.kind" = ["silent", "neutral"] }
[experiments.set]
duration_s = %d
load = { rate_per_s = 50, session_count = 2 }
guard.level = "off"
faults = [{ kind = "latency", nodes = "all", delay_ms = 5, window_s = [8, %d] }]
"""


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trials")
    plan = gact.load_campaign(write_campaign(directory, CAMPAIGN % (36, 24)))
    gact.run_campaign(plan, directory / "output", 4)
    return plan, directory / "output"


@pytest.fixture
def campaign(finished, tmp_path):
    return finished[0], shutil.copytree(finished[1], tmp_path / "output", symlinks=True)


@pytest.mark.parametrize("overlap_runs", [False, True])
def test_results_equal_those_of_a_single_experiment(finished, tmp_path, overlap_runs, monkeypatch):
    if overlap_runs:
        monkeypatch.setattr(runner, "count_workers", lambda _: 3)
        monkeypatch.setattr(parallel, "_PRELOAD_S", 0)
        monkeypatch.setattr("gact.experiment.trials.TemporaryDirectory", None)  # only workers
    outcome, _ = read_outcomes(finished[1]).outcomes
    verdict = gact.run_experiment(
        outcome.experiment.spec, tmp_path, "sim", overlap_runs=overlap_runs
    )
    assert len(verdict.trial_digests) >= 12
    for field in ("trial_digests", "bounds", "differences", "fork_pair_count", "liveness"):
        assert getattr(verdict, field) == getattr(outcome.verdict, field)
    assert not [*tmp_path.rglob("checkpoints"), *finished[1].rglob("checkpoints")]


def test_sampled_replay_covers_the_runs_own_forks(finished):
    for outcome in read_outcomes(finished[1]).outcomes:
        run = outcome.directory / "advised"
        manifests = read_manifest(run), *dict(read_forks(run, includes_trials=False)).values()
        replay = outcome.verdict.promises["replay"]
        assert replay.status == "pass" and len(manifests) > 1
        assert replay.checked_count == sum(item.trace.record_count for item in manifests)


@pytest.mark.parametrize("arm", ["advised", "control"])
def test_resumption_repeats_a_damaged_trial_of_an_unfinished_experiment(campaign, arm):
    plan, output = campaign
    outcomes = read_outcomes(output).outcomes
    for outcome in outcomes:
        (outcome.directory / "verdict.json").unlink()
    trial = list_trial_directories(outcomes[0].directory / arm)[0]
    (trial / "clients/outcomes.trace").write_bytes(b"damaged")
    gact.run_campaign(plan, output, 2)
    assert recheck_experiment(outcomes[0].directory).stored == outcomes[0].verdict


def test_resumed_run_repeats_a_damaged_trial(finished, tmp_path):
    spec = read_outcomes(finished[1]).outcomes[0].experiment.spec
    verdict = gact.run_experiment(spec, tmp_path, "sim")
    (tmp_path / "verdict.json").unlink()
    (list_trial_directories(tmp_path / "control")[0] / "clients/outcomes.trace").write_bytes(b"")
    assert gact.run_experiment(spec, tmp_path, "sim") == verdict
    assert recheck_experiment(tmp_path).verdict == verdict


def test_check_reports_a_damaged_trial_and_a_resumption_repeats_a_controls(campaign):
    plan, output = campaign
    outcome, _ = read_outcomes(output).outcomes
    advised, control = (
        list_trial_directories(outcome.directory / x)[0] for x in ("advised", "control")
    )
    (control / "clients/outcomes.trace").write_bytes(b"damaged")
    with pytest.raises(EvidenceError, match=f"control/trials/{control.name}/clients"):
        recheck_experiment(outcome.directory)
    gact.run_campaign(plan, output, 2)
    assert recheck_experiment(outcome.directory).verdict == outcome.verdict
    shutil.rmtree(advised)
    with pytest.raises(EvidenceError, match=f"advised/trials/{advised.name}"):
        recheck_experiment(outcome.directory)


def test_jobs_on_another_host_repeat_a_trial_and_its_verdict(campaign):
    async def execute_job(job):
        context = JobContext(
            code_digest=plan.code_digest, campaign_directory=output, root_directory=output
        )
        result, entries = await agent.execute_job(0, job, context, pack_inputs(job, output), [])
        assert result.failure is None and not result.needs_evidence
        if entries:
            publish_entries(job, entries, output)
        return result

    async def execute_jobs():
        try:
            assert (await execute_job(verdict_job)).trial_requests["advised"] == (fork_id,)
            directory = f"{verdict_job.directory}/advised"
            await execute_job(build_trial_job(verdict_job, directory, verdict_job.spec, [fork_id]))
            assert not (await execute_job(verdict_job)).is_unfinished
        finally:
            await agent.close()

    (plan, output), agent = campaign, JobAgent()
    outcome, _ = read_outcomes(output).outcomes
    verdict_job = replace(next(x for x in build_jobs(plan) if x.kind == "verdict"), replay_id=None)
    trial = list_trial_directories(outcome.directory / "advised")[-1]
    fork_id = read_fork(trial)[0].id
    shutil.rmtree(trial)
    (outcome.directory / "verdict.json").unlink()
    asyncio.run(execute_jobs())
    assert read_outcomes(output).outcomes[0].verdict == outcome.verdict


def test_fork_is_in_one_job_and_only_idle_cores_repeat_a_long_prefix(tmp_path):
    def request_forks(job, count, idle_core_count=0):
        fork_ids = tuple(ForkId(end.start_s, False, index) for index in range(count))
        job = replace(job, trial_requests={"control": fork_ids})
        graph.extend_job(job, required := planner.list_jobs(job, idle_core_count), ())
        return [[fork_id.draw_index for fork_id in item.fork_ids] for item in required]

    jobs = build_jobs(gact.load_campaign(write_campaign(tmp_path, CAMPAIGN % (400, 300))))
    first, second = (job for job in jobs if job.kind == "verdict")
    graph, end = JobGraph(jobs), list_episodes(first.spec)[-1]
    planner = TrialPlanner(graph, PairPlanner(graph, tmp_path), tmp_path)
    assert request_forks(first, 32) == [[*range(32)]]
    assert list(map(len, request_forks(first, 64, idle_core_count=8))) == [32, 6, 7, 6, 7, 6]
    (checkpoints := tmp_path / first.control_directory / "checkpoints").mkdir(parents=True)
    (checkpoints / f"{1_000_000 * end.fork_time_s}.checkpoint").touch()
    assert list(map(len, request_forks(second, 96)[6:])) == [16, 16]
    batches = request_forks(second, 112, idle_core_count=32)
    assert len(batches) == 8 + 16 and [*chain(*batches)] == [*range(112)]
    control = tmp_path / first.control_directory
    assert [control in planner.release_runs(job) for job in (first, second)] == [False, True]


def test_checkpoints_that_save_the_least_time_are_deleted_beyond_a_share_of_the_disk(tmp_path):
    def add_run(name, times_s, free_bytes):
        (directory := tmp_path / name / "checkpoints").mkdir(parents=True)
        for time_s in times_s:
            (directory / f"{time_s}.checkpoint").write_bytes(bytes(100))
        budget.add_run(tmp_path / name, free_bytes)
        return [sorted(list_checkpoints(tmp_path / item)) for item in "ab"]

    budget = CheckpointBudget()
    assert add_run("a", [200, 230, 900], 1000) == [[200, 230, 900], []]
    assert add_run("b", [50, 600], 800) == [[200, 900], [600]]
    assert add_run("c", [], 0) == [[], []]
