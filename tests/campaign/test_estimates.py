import os
from contextlib import suppress
from pathlib import Path

import pytest

import gact
from gact.campaign.advisors import try_advisors
from gact.campaign.estimates import pilots
from gact.campaign.estimates.costs import SIM_CPU_S, count_quantities
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import build_jobs, build_pair_jobs
from gact.experiment.runtimes import execute_run
from gact.spec.loading import build_experiment
from gact.verdict.pairs import PairRequest
from tests.campaign.support import write_campaign, write_model

LARGE_LOAD = {
    "rate_per_s": 2000,
    "key_count": 20_000,
    "command_size_bytes": 4000,
    "preload_keys": True,
}
CAMPAIGN = """
runtime = "sim"
replay_fraction = 1
[[experiments]]
set = { duration_s = 1000, "advisor.kind" = "python", "advisor.target" = "model.py:Model" }
"""


def test_pilots_give_the_machine_speed_and_an_advisors_setup_and_calls(tmp_path, monkeypatch):
    def measure_runs(specs, worker_count):
        return [
            pilots._Costs(
                wall_s=3 * SIM_CPU_S.compute_cost(count_quantities(spec))
                + spec.advisor.is_external * (7 + 0.5 * spec.duration_s),
                size_bytes=spec.advisor.is_external * 4000 * spec.duration_s,
            )
            for spec in specs
        ]

    monkeypatch.setattr(pilots, "_measure_runs", measure_runs)
    write_model(tmp_path)
    jobs = build_jobs(gact.load_campaign(write_campaign(tmp_path, CAMPAIGN)))
    corrected_jobs = pilots.correct_estimates(jobs, 2)
    added_bytes = corrected_jobs[1].estimate.retained_bytes - jobs[1].estimate.retained_bytes
    assert added_bytes == pytest.approx(4000 * 1000)
    extra_s = {
        job.id.rpartition(".")[2]: corrected.estimate.wall_s - 3 * job.estimate.wall_s
        for job, corrected in zip(jobs, corrected_jobs, strict=True)
    }
    assert extra_s == pytest.approx({"control": 0, "advised": 507, "replay": 0, "verdict": 0})


def test_quantities_count_overlapping_faults_once_and_bursts_in_full():
    faults = [
        {"nodes": "0-1", "window_s": [10, 30]},
        {"kind": "pause", "window_s": [15, 20]},
        {"window_s": [90, 200]},
    ]
    load = {"rate_per_s": 100, "bursts": [{"window_s": [0, 10], "rate_multiplier": 3}]}
    counts = count_quantities(build_experiment({"duration_s": 100, "faults": faults, "load": load}))
    assert (counts.faulty_rounds, counts.restarts, counts.commands) == (75, 2, 12_000)


def test_state_has_only_the_keys_that_are_likely_to_be_written():
    load = {"rate_per_s": 100, "key_count": 3000, "key_zipf_exponent": 0, "read_fraction": 0}
    spec = build_experiment({"duration_s": 30, "load": load})
    assert count_quantities(spec).state_bytes == pytest.approx(3000 * 0.632 * 104, rel=0.01)


def test_estimate_has_the_memory_of_the_advisor(tmp_path):
    write_model(tmp_path)
    (tmp_path / "settings.py").write_text("TIMEOUT_MS, WEIGHTS = 2500, b'1' * 500_000_000")
    jobs = build_jobs(gact.load_campaign(write_campaign(tmp_path, CAMPAIGN)))
    (control, advised, _, verdict), failures = try_advisors(jobs, 1)
    assert not failures and control.estimate == jobs[0].estimate
    added_bytes = advised.estimate.memory_bytes - jobs[1].estimate.memory_bytes
    assert added_bytes == pytest.approx(500_000_000, rel=0.3)
    pair = build_pair_jobs(verdict, PairRequest(1, 1, verdict.spec.duration_s), 1)
    assert [job.estimate for job in pair.values()] == [advised.estimate, control.estimate]


@pytest.mark.parametrize(
    "table",
    [
        {"duration_s": 60, "load": LARGE_LOAD | {"read_fraction": 0.8}},
        *(
            {
                "duration_s": 100,
                "cluster": {"node_count": 10},
                "load": LARGE_LOAD | {"read_fraction": read_fraction},
                "faults": [{"nodes": "1-2", "window_s": [8, 1000], "rolling_interval_s": 30}],
            }
            for read_fraction in (0, 0.3)
        ),
    ],
)
def test_estimate_has_the_spill_files(tmp_path, table):
    def measure_files(fraction):
        sizes_bytes.append(0)
        for link in Path("/proc/self/fd").iterdir():
            with suppress(FileNotFoundError):
                target = os.readlink(link)
                if target.startswith(str(tmp_path)) and target.endswith("(deleted)"):
                    sizes_bytes[-1] += link.stat().st_size

    spec, sizes_bytes = build_experiment(table | {"advisor": {"kind": "none"}}), []
    execute_run(spec, tmp_path, "sim", measure_files)
    assert estimate_run(spec, "sim").temporary_bytes == pytest.approx(max(sizes_bytes), rel=0.3)
    assert max(sizes_bytes) > 100_000_000 if "faults" in table else max(sizes_bytes) == 0
