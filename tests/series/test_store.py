"""Campaigns share equal controls and advisor files, and none depends on the store."""

import os
import shutil
from itertools import count

import pytest
from msgspec.structs import replace

import gact
from gact.campaign import store as store_module
from gact.campaign.jobs import build_jobs
from gact.campaign.store import get_default_store_directory, open_store
from gact.errors import InputError
from gact.evidence.forks import ForkId, list_trial_directories
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.recheck import recheck_experiment
from gact.experiment.trials import add_trials, list_missing_forks
from gact.experiment.worker import execute_checked_run
from gact.faults.episodes import list_episodes
from gact.spec.plugins.table import PluginsSpec
from tests.campaign.support import (
    EXPERIMENT,
    find_borderline_experiment,
    read_files,
    run_gact,
    write_campaign,
    write_model,
)

CAMPAIGN = """
runtime = "sim"
[[experiments]]
file = "base.toml"
[experiments.set.advisor]
kind = "python"
target = "model.py:Model"
files = ["weights.bin"]
latency.p50_ms = 1
"""


def run_night(root, name, *options):
    output = root / "nights" / name
    run_gact("campaign", root / "campaign.toml", "-o", output, "--explain", 0, *options)
    return output


def get_control(night):
    [control] = night.glob("controls/" + "?" * 20)
    return control


def find_control_job(root, overrides=None):
    return build_jobs(gact.load_campaign(root / "campaign.toml", overrides))[0]


@pytest.fixture(scope="module")
def first_night(tmp_path_factory):
    root = tmp_path_factory.mktemp("store")
    write_campaign(root, CAMPAIGN)
    write_model(root)
    (root / "weights.bin").write_bytes(bytes(range(256)) * 100)
    (root / "rates.csv").write_text("time_s,rate_per_s\n0,100\n6,200\n12,200\n")
    return run_night(root, "1", "--no-store")


@pytest.fixture
def root(first_night, tmp_path):
    """It has the inputs, the first night, and a store with that night's files."""
    root = shutil.copytree(first_night.parent.parent, tmp_path / "lab", symlinks=True)
    open_default_store(root / "nights/1").share_outputs()
    return root


def open_default_store(night):
    night.mkdir(exist_ok=True)
    return open_store(get_default_store_directory(night), night)


def test_later_night_shares_files_and_survives_the_loss_of_the_others(root):
    first = root / "nights/1"
    (root / "settings.py").write_text("TIMEOUT_MS = 2600")
    second = run_night(root, "2")
    for pattern in ("controls/*/manifest.json", "controls/*/trace/*", "advisors/*/*/weights.bin"):
        assert min(first.glob(pattern)).samefile(min(second.glob(pattern)))
    assert "2600" in min(second.glob("advisors/*/*/settings.py")).read_text()
    assert not min(second.glob("advisors/*/*/weights.bin")).samefile(root / "weights.bin")
    shutil.rmtree(first)
    shutil.rmtree(get_default_store_directory(second))
    [experiment] = second.glob("experiments/*")
    recheck = recheck_experiment(experiment)
    assert (recheck.verdict, recheck.notes) == (recheck.stored, [])
    run_gact("replay", experiment)


def test_damaged_entry_is_recomputed_and_replaced(root):
    control = get_control(root / "nights/1")
    expected = read_manifest(control).file_digests
    [weights] = root.glob("nights/1/advisors/*/*/weights.bin")
    for path in (control / "trace/nodes.trace", weights):
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    second = run_night(root, "2")
    assert read_manifest(get_control(second)).file_digests == expected
    assert list_run_mismatches(get_control(second)) == []
    assert min(second.glob("advisors/*/*/weights.bin")).read_bytes()[-1] == 255
    assert open_default_store(root / "nights/3").restore_run(find_control_job(root))
    assert list_run_mismatches(get_control(root / "nights/3")) == []


def test_each_damaged_or_missing_file_rules_out_an_entry(root):
    job, third = find_control_job(root), root / "nights/3"
    store = open_default_store(third)
    files = read_files(get_default_store_directory(third) / "run-objects")
    assert len(files) > 4
    for path in files:
        for damage_file in (lambda x: x.write_bytes(files[x][:-9]), os.unlink):
            modes = {x: x.stat().st_mode for x in files}
            damage_file(path)
            assert not store.restore_run(job)
            assert not read_files(third)
            for other, content in files.items():
                other.parent.mkdir(exist_ok=True)
                other.write_bytes(content)
                other.chmod(modes[other])
    assert store.restore_run(job)


def test_control_is_reused_only_for_equal_inputs(root, monkeypatch):
    job, store = find_control_job(root), open_default_store(root / "nights/2")
    others = [
        find_control_job(root, {"seed": 2}),
        find_control_job(root, {"cluster.base_timeout_ms": 1700}),
        replace(job, runtime="live"),
        replace(job, control_directory=None),
    ]
    assert not any(map(store.restore_run, others))
    for changes in ({"code_digest": "0"}, {"python": "3.0"}, {"dependencies": {}}):
        with monkeypatch.context() as patch:
            versions = replace(get_versions(), **changes)
            patch.setattr(store_module, "get_versions", lambda versions=versions: versions)
            assert not store.restore_run(job)
    assert store.restore_run(find_control_job(root, {"name": "other", "advisor.kind": "good"}))
    spec = replace(job.spec, plugins=PluginsSpec(metrics=("metric.py:Metric",)))
    assert store_module._compute_key(spec, "sim", get_versions()) is None


def test_edited_input_file_gives_another_control(root):
    (root / "base.toml").write_text(
        EXPERIMENT.replace("rate_per_s = 200", 'rate_file = "rates.csv"')
    )
    run_night(root, "2")
    store = open_default_store(root / "nights/3")
    assert store.restore_run(find_control_job(root))
    (root / "rates.csv").write_text("time_s,rate_per_s\n0,100\n6,201\n12,200\n")
    assert not store.restore_run(find_control_job(root))


def test_entry_grows_by_the_trials_that_a_night_adds(tmp_path):
    faults = '[[faults]]\nkind = "crash"\nnodes = "3"\nwindow_s = [12, 18]\n'
    path = write_campaign(tmp_path)
    (tmp_path / "base.toml").write_text(EXPERIMENT.replace("12", "30") + faults)
    job = build_jobs(gact.load_campaign(path))[0]
    first, second, third = (tmp_path / name for name in "123")
    execute_checked_run(job.spec, first / job.directory, "sim")
    open_default_store(first).share_outputs()
    store = open_default_store(second)
    assert store.restore_run(job)
    fork_id = ForkId(list_episodes(job.spec)[-1].start_s, False, 7)
    add_trials(job.spec, second / job.directory, [fork_id])
    store.share_outputs()
    assert open_default_store(third).restore_run(job)
    [trial] = list_trial_directories(third / job.directory)
    assert (trial / "manifest.json").samefile(second / trial.relative_to(third) / "manifest.json")
    assert list_run_mismatches(trial) == list_missing_forks(third / job.directory, [fork_id]) == []


def test_later_night_runs_no_control_of_a_pair_again(tmp_path):
    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"\n')
    (tmp_path / "base.toml").write_text(find_borderline_experiment())
    manifests, verdicts = [], []
    for name in "12":
        gact.run_campaign(
            gact.load_campaign(path), tmp_path / name, 2, store_directory=tmp_path / "s"
        )
        [experiment] = (tmp_path / name).glob("experiments/*")
        runs = [experiment / "advised", experiment / "control", *experiment.glob("replicates/*")]
        runs += [trial for run in runs for trial in list_trial_directories(run)]
        manifests.append({x.relative_to(experiment): read_manifest(x) for x in runs})
        verdicts.append(recheck_experiment(experiment).verdict)
    for path, manifest in manifests[1].items():
        assert (manifest == manifests[0][path]) == (manifest.spec.advisor.kind == "none")
    assert any("replicates" in path.parts for path in manifests[1])
    assert verdicts[0].differences == verdicts[1].differences


def test_interruption_at_any_step_loses_no_file(root, monkeypatch):
    """A second night, with its own copies, restores a run and shares its files."""
    job, step_counts = find_control_job(root), count()
    expected = {
        x.relative_to(root / "nights/1"): y for x, y in read_files(root / "nights/1").items()
    }

    def add_interruption(function):
        def call_function(*arguments, **options):
            if next(remaining_steps, None) is None:
                raise KeyboardInterrupt
            return function(*arguments, **options)

        return call_function

    is_finished = False
    while not is_finished:
        remaining_steps = iter(range(step_count := next(step_counts)))
        night = shutil.copytree(root / "nights/1", root / "nights/2", symlinks=True)
        min(night.glob("experiments/*/control")).unlink()
        shutil.rmtree(get_control(night))
        with monkeypatch.context() as patch:
            for name in ("link", "unlink", "replace"):
                patch.setattr(os, name, add_interruption(getattr(os, name)))
            try:
                store = open_default_store(night)
                store.restore_run(job)
                store.share_outputs()
                is_finished = True
            except KeyboardInterrupt:
                pass
        assert list(night.glob("controls/*")) or open_default_store(night).restore_run(job)
        for directory in (night, root / "nights/1"):
            assert {name: (directory / name).read_bytes() for name in expected} == expected
        shutil.rmtree(night)
    assert step_count > 10


def test_store_keeps_only_what_a_result_directory_has(root):
    first, store_directory = root / "nights/1", root / "nights/.gact-store"
    store_module.delete_unused_entries(store_directory)
    assert list(store_directory.glob("run-objects/*"))
    run_gact("prune", first, "--yes")
    assert not list(store_directory.glob("run-objects/*"))
    assert list(store_directory.glob("advisor-objects/*"))
    shutil.rmtree(first)
    open_default_store(root / "nights/2").share_outputs()
    assert [path.name for path in read_files(store_directory)] == ["gact-store.tag"]


def test_store_is_rebuilt_after_a_whole_or_partial_deletion(root):
    store, store_directory = open_default_store(root / "nights/1"), root / "nights/.gact-store"
    shutil.rmtree(store_directory)
    store.share_outputs()
    (store_directory / "gact-store.tag").unlink()
    assert open_default_store(root / "nights/2").restore_run(find_control_job(root))


def test_deleted_control_runs_again(root):
    shutil.rmtree(get_control(root / "nights/1"))
    assert not open_default_store(root / "nights/1").restore_run(find_control_job(root))
    assert not list(root.glob("nights/.gact-store/run-objects/*"))


def test_foreign_directory_is_not_used_as_a_store(root):
    with pytest.raises(InputError, match="holds other files"):
        open_store(root, root / "nights/1")
    (root / "nights/.gact-store").chmod(0o777)
    assert open_default_store(root / "nights/2") is None


def test_advisor_copy_omits_the_store(root):
    def compute_digest():
        plan = gact.load_campaign(root / "campaign.toml", {"advisor.files": ["."]})
        return plan.experiments[0].advisor_digest

    expected = compute_digest()
    shutil.rmtree(root / "nights/.gact-store")
    assert compute_digest() == expected != ""
