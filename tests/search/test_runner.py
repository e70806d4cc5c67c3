import json
import re
import shutil

import polars as pl
import pytest
from msgspec.structs import replace

import gact
from gact.errors import InputError
from gact.evidence.manifest import get_versions
from gact.search.runner import run_search
from gact.search.stages import Stages
from tests.campaign.support import run_gact
from tests.report.support import MARKUP
from tests.search.support import load_scenario, write_scenario

TRIAL_COUNT = 18


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    directory = tmp_path_factory.mktemp("search")
    summary = run_search(load_scenario(directory), directory / "out", TRIAL_COUNT, worker_count=2)
    return directory / "out", summary


def read_trials(directory):
    return pl.read_parquet(directory / "trials.parquet")


def test_winner_is_confirmed_on_fresh_seeds_and_reproduces(finished, tmp_path):
    directory, summary = finished
    assert summary.is_confirmed
    assert any("timeout" in sentence for sentence in summary.description)
    assert len({item.seed for item in summary.confirmations} - {summary.worst.seed}) == 6
    assert read_trials(directory)["best_harm_ratio"][-1] == summary.best_trial_ratio
    confirmation = summary.confirmations[0]
    spec = gact.load_experiment(directory / "worst.toml", {"seed": confirmation.seed})
    verdict = gact.run_experiment(spec, tmp_path, runtime="sim")
    assert verdict.advised.latency_mean_ms == confirmation.advised
    assert verdict.control.latency_mean_ms == confirmation.control


def test_interrupted_search_resumes_with_other_workers_to_the_same_result(finished, tmp_path):
    def interrupt_second_generation(fraction, step):
        if step.startswith("6 of"):
            raise KeyboardInterrupt

    search, output = load_scenario(tmp_path), tmp_path / "out"
    with pytest.raises(KeyboardInterrupt):
        run_search(search, output, 12, worker_count=3, report_progress=interrupt_second_generation)
    assert len(read_trials(output)) == 6
    damaged, *intact = output.glob("runs/*/results.json")
    damaged.write_text(damaged.read_text().replace('"trace_digest": "', '"trace_digest": "9'))
    inodes = [path.stat().st_ino for path in intact]
    summary = run_search(search, output, TRIAL_COUNT, worker_count=1)
    assert summary == finished[1]
    assert read_trials(output).equals(read_trials(finished[0]))
    assert [path.stat().st_ino for path in intact] == inodes
    paths = set(output.glob("runs/*/results.json")) - {damaged}
    digests = [digest for path in paths for digest in json.loads(path.read_text())["results"]]
    assert len(digests) == len(set(digests))


def test_directory_of_another_search_is_refused_unchanged(finished, tmp_path):
    output = shutil.copytree(finished[0], tmp_path / "out")
    with pytest.raises(InputError, match="another scenario and --seed"):
        run_search(load_scenario(tmp_path, duration_s=13), output, 1, seed=2)
    assert read_trials(output).equals(read_trials(finished[0]))


def test_search_of_another_python_version_is_refused(finished, tmp_path, monkeypatch):
    """The sampler's random draws may differ, so the resumed search would diverge."""
    output = shutil.copytree(finished[0], tmp_path / "out")
    versions = replace(get_versions(), python="3.99.0")
    monkeypatch.setattr("gact.search.runner.get_versions", lambda: versions)
    with pytest.raises(InputError, match="another version of Python"):
        run_search(load_scenario(tmp_path), output, TRIAL_COUNT)


def test_noise_from_packet_loss_is_not_confirmed(tmp_path, monkeypatch):
    """Selection may leave advice without noise, so the luckiest leader order also wins once."""

    def select_luckiest(self, report_progress):
        trials = [trial for trial in self.optimizer.corpus.trials if "leader" in trial.niche]
        return [max(trials, key=lambda trial: trial.pairs[0].harm_ratio)]

    network = {"loss_fraction": 0.1, "congestion_control": "none"}
    search = load_scenario(tmp_path, faults=[], network=network, **{"cluster.node_count": 7})
    ratios = []
    for seed in (1, 3):
        arguments = search, tmp_path / str(seed), 30, None, seed, 2
        assert not run_search(*arguments).is_confirmed
        with monkeypatch.context() as patch:
            patch.setattr(Stages, "_select_finalists", select_luckiest)
            patch.setattr(Stages, "_simplify_trial", lambda self, trial: trial.candidate)
            summary = run_search(*arguments)
        assert summary.best_trial_ratio > 1.01
        assert summary.interval[0] < 1 < summary.interval[1]
        assert not summary.is_confirmed
        ratios += [item.harm_ratio for item in summary.confirmations]
    assert max(ratios) > 1.01


def test_command_varies_ranges_and_reports_conflicting_values(tmp_path):
    ranges = """ranges = [
        { key = "network.bandwidth_mbit_per_s", bounds = [10, 100], log = true },
        { key = "faults[0].window_s[0]", bounds = [1, 6] },
        { key = "faults[0].window_s[1]", values = [3, 11] },
    ]"""
    path, output = write_scenario(tmp_path, ranges), tmp_path / "résultats [1]"
    options = ["--trials", "36", "--workers", "2", "--objective", "max_commit_gap_ms"]
    result = run_gact("search", path, "--output", output, *options, "--set", f"name={MARKUP}")
    assert "max_commit_gap_ms on 6 fresh seeds" in result.stdout
    trials = pl.read_parquet(output / "trials.parquet", glob=False)
    assert "start < end" in trials["error"].drop_nulls()[0]
    assert trials["harm_ratio"].null_count() < len(trials)
    winner = trials.row(
        json.loads((output / "search.json").read_text())["winner_index"], named=True
    )
    worst, values = (
        gact.load_experiment(output / "worst.toml"),
        json.loads(winner["scenario_values"]),
    )
    assert [worst.network.bandwidth_mbit_per_s, *worst.faults[0].window_s] == [*values.values()]
    page = (output / "report.html").read_text()
    assert "highest so far" in page
    assert "conflicting values" in page
    assert MARKUP not in page


def test_failed_promise_outranks_harm_and_is_stored_as_an_experiment(tmp_path):
    settings = ["guard.level=off", "guard.timeout_envelope_ms=[1,1000]", "network.preset=wan"]
    settings += ["duration_s=40", "faults=[]", "search.confirmation_seed_count=2"]
    options = ["--trials=12", "--workers=2", *(f"--set={item}" for item in settings)]
    output = tmp_path / "out"
    result = run_gact("search", write_scenario(tmp_path), "-o", output, *options, exit_status=1)
    path = min(output.glob("violations/*.toml"))
    assert f"progress: {path}" in result.stdout
    for item in (path, output / "worst.toml"):
        verdict = gact.run_experiment(
            gact.load_experiment(item), tmp_path / item.stem, "sim", False
        )
        assert verdict.promises["progress"].status == "fail"


@pytest.mark.parametrize(
    ("entry", "message"),
    [
        ('key = "network.bandwith", bounds = [1, 2]', r"unknown key.*search.ranges\[0\]"),
        ('key = "cluster.node_count", bounds = [4, 7.5]', "expected integer bounds"),
        ('key = "load.rate_per_s", bounds = [2, 1]', "expected .minimum, maximum"),
        ('key = "load.rate_per_s", bounds = [0, 1], log = true', "positive bounds"),
        ('key = "load.rate_per_s"', "either bounds or values"),
        ('key = "seed", values = [1, 2]', "the search itself sets"),
    ],
)
def test_invalid_range_is_refused(tmp_path, entry, message):
    with pytest.raises(InputError, match=message):
        load_scenario(tmp_path, f"ranges = [{{ {entry} }}]")


@pytest.mark.parametrize(
    ("objective", "message"),
    [("latency", "expected any, latency_mean_ms"), ("drain_ms", "that ends")],
)
def test_invalid_objective_creates_nothing(tmp_path, objective, message):
    with pytest.raises(InputError, match=message):
        run_search(load_scenario(tmp_path), tmp_path / "out", objective=objective)
    assert not (tmp_path / "out").exists()


def test_finished_search_survives_fewer_trials_and_an_interruption(finished, tmp_path):
    def interrupt_second_generation(fraction, step):
        if step.startswith("6 of"):
            raise KeyboardInterrupt

    search, output = load_scenario(tmp_path), shutil.copytree(finished[0], tmp_path / "out")
    with pytest.raises(InputError, match=f"expected --trials {TRIAL_COUNT} or more"):
        run_search(search, output, 1)
    with pytest.raises(KeyboardInterrupt):
        run_search(search, output, TRIAL_COUNT, report_progress=interrupt_second_generation)
    for name in ("search.json", "trials.parquet"):
        assert (output / name).read_bytes() == (finished[0] / name).read_bytes()


def test_report_separates_the_trials_of_an_interrupted_extension(finished, tmp_path):
    def interrupt_finalists(fraction, step):
        if step == "finalists":
            raise KeyboardInterrupt

    def read_charted_trials():
        run_gact("report", output)
        return re.findall(r'"short trial","x":\[([\d,]+)', (output / "report.html").read_text())

    search, output = load_scenario(tmp_path), shutil.copytree(finished[0], tmp_path / "out")
    [expected] = read_charted_trials()
    with pytest.raises(KeyboardInterrupt):
        run_search(search, output, TRIAL_COUNT + 6, report_progress=interrupt_finalists)
    assert read_charted_trials() == [expected]
    assert "unfinished extension has 6 further trials" in (output / "report.html").read_text()


def test_report_names_a_damaged_table_of_trials(finished, tmp_path):
    output = shutil.copytree(finished[0], tmp_path / "out")
    (output / "trials.parquet").write_bytes(b"PAR1")
    assert (
        "trials.parquet is missing or damaged" in run_gact("report", output, exit_status=1).stderr
    )
