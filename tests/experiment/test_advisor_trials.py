"""An external advisor's measured latency and reported version, in runs and campaigns."""

import shutil

import pytest
import tomli_w

import gact
from gact.errors import InputError, RunError
from gact.evidence.manifest import read_manifest
from gact.experiment import advisor_trials
from gact.experiment.advisor_trials import summarize_latency
from gact.experiment.variables import RISK_VARIABLE
from gact.report.comparison import compare_directories
from gact.spec.advisor import LatencySpec
from gact.spec.loading import build_experiment

# The variable stands for a model server. Its name is a credential's, so gact does not compare it.
MODEL = """
import os, time, gact

class Model(gact.Advisor):
    def setup(self, context):
        delay_s, _, self.version = os.environ["SERVER_TOKEN"].partition(" ")
        self.delay_s, self.call_count = float(delay_s), 0

    def advise(self, observation):
        assert observation.call_id == self.call_count
        self.call_count += 1
        time.sleep(self.delay_s)
        return {"timeout_ms": 1500}
"""


@pytest.fixture
def table(tmp_path, monkeypatch):
    (tmp_path / "model.py").write_text(MODEL)
    monkeypatch.setenv("SERVER_TOKEN", "0")
    return {
        "duration_s": 2,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 20},
        "advisor": {"kind": "python", "target": "model.py:Model", "environment": ["SERVER_TOKEN"]},
    }


def run_experiment(tmp_path, table, name="run", control=False):
    spec = build_experiment(table, "test", tmp_path)
    return gact.run_experiment(spec, tmp_path / name, "sim", control=control)


def run_campaign(tmp_path, table, name="campaign"):
    campaign = {"runtime": "sim", "set": table, "experiments": [{"sweep": {"seed": [1, 2]}}]}
    (tmp_path / "campaign.toml").write_text(tomli_w.dumps(campaign))
    gact.run_campaign(gact.load_campaign(tmp_path / "campaign.toml"), tmp_path / name, 2)
    return sorted((tmp_path / name / "experiments").iterdir())


def read_advisor(experiment_directory):
    return read_manifest(experiment_directory / "advised").spec.advisor


@pytest.mark.parametrize(
    ("times_ms", "expected"),
    [
        ([], {}),
        ([5000, 2, 99, 3, 700], {}),
        ([1000] * 4, {"min_ms": 951, "p50_ms": 951, "p99_ms": 951}),
        ([799] * 4, {"min_ms": 673, "p50_ms": 673, "p99_ms": 673}),
        ([801] * 4, {"min_ms": 951, "p50_ms": 951, "p99_ms": 951}),
        ([3] * 60 + [2000] * 2, {"min_ms": 1, "p50_ms": 1, "p99_ms": 1900}),
    ],
)
def test_grid_keeps_a_time_on_its_side_of_the_deadline(times_ms, expected):
    assert summarize_latency(build_experiment({}), times_ms) == LatencySpec(**expected)


def test_slow_model_is_late_and_a_resumption_keeps_its_latency(tmp_path, table, monkeypatch):
    monkeypatch.setenv("SERVER_TOKEN", "0.06")
    table["guard"] = {"advice_deadline_ms": 50}
    verdict = run_experiment(tmp_path, table)
    assert verdict.advisor["state"] == "ok" and set(verdict.advice.rejection_counts) == {"late"}
    assert verdict.advised.rejected_hint_count >= 4 * (verdict.advisor["call_count"] - 1)
    latency = read_advisor(tmp_path / "run").latency
    (tmp_path / "run/verdict.json").unlink()
    monkeypatch.delattr(advisor_trials, "run_trial")
    run_experiment(tmp_path, table, control=True)
    extension = gact.load_experiment(tmp_path / "run/experiment.toml", {"seed": 5})
    assert extension.advisor.latency == latency
    gact.run_experiment(extension, tmp_path / "extension", "sim", control=False)


def test_fast_model_has_the_trace_of_the_default_latency(tmp_path, table):
    measured = run_experiment(tmp_path, table)
    table["advisor"]["latency"] = {"p50_ms": 1}
    assert run_experiment(tmp_path, table, "modelled").trace_digest == measured.trace_digest


def test_campaign_resumes_with_its_latency_and_compare_shows_a_change(tmp_path, table, monkeypatch):
    monkeypatch.setenv("SERVER_TOKEN", "0.12")
    first, second = run_campaign(tmp_path, table)
    assert read_advisor(first).latency.min_ms >= 100
    shutil.rmtree(second)
    monkeypatch.setenv("SERVER_TOKEN", "0")
    run_campaign(tmp_path, table)
    assert read_advisor(second).latency == read_advisor(first).latency
    run_campaign(tmp_path, table, "faster")
    for pair in compare_directories(tmp_path / "campaign", tmp_path / "faster").pairs:
        assert pair.inputs["advisor.latency.p50_ms"] == (read_advisor(first).latency.p50_ms, 1)


@pytest.mark.parametrize("is_campaign", [False, True])
@pytest.mark.parametrize(
    ("versions", "message"),
    [(("a", "a"), None), (("a", "b"), "changed from 'a' to 'b'"), (("", ""), "no version")],
)
def test_networked_advisor_resumes_only_with_an_equal_version(
    tmp_path, table, monkeypatch, is_campaign, versions, message
):
    table["advisor"] |= {"allow_network": True, "latency": {"p50_ms": 1}}

    def run_with_version(version):
        monkeypatch.setenv("SERVER_TOKEN", f"0 {version}")
        if is_campaign:
            return run_campaign(tmp_path, table)[0]
        (tmp_path / "run/verdict.json").unlink(missing_ok=True)
        run_experiment(tmp_path, table)
        return tmp_path / "run"

    assert read_advisor(run_with_version(versions[0])).version == (versions[0] or None)
    if message:
        with pytest.raises(InputError, match=f"{message}.*{RISK_VARIABLE}=1"):
            run_with_version(versions[1])
        monkeypatch.setenv(RISK_VARIABLE, "1")
    assert (run_with_version(versions[1]) / "verdict.json").exists()


def test_run_is_refused_if_the_version_changed_since_the_trial(tmp_path, table, monkeypatch):
    monkeypatch.setenv("SERVER_TOKEN", "0 b")
    table["advisor"] |= {"allow_network": True, "latency": {"p50_ms": 1}, "version": "a"}
    with pytest.raises(InputError, match=r"advisor\.version = 'a', but the advisor reports 'b'"):
        run_experiment(tmp_path, table)


@pytest.mark.parametrize(
    ("overrides", "expected_ms"),
    [
        ({"seed": 7}, 1),
        ({"advisor.options.size": 2}, None),
        ({"cluster.node_count": 5}, None),
        ({"advisor.options.size": 2, "advisor.latency.p50_ms": 3}, 3),
    ],
)
def test_stored_latency_is_measured_again_for_another_model(
    tmp_path, table, monkeypatch, overrides, expected_ms
):
    run_experiment(tmp_path, table)
    monkeypatch.setenv("SERVER_TOKEN", "0.11")
    spec = gact.load_experiment(tmp_path / "run/experiment.toml", overrides)
    gact.run_experiment(spec, tmp_path / "extension", "sim", control=False)
    p50_ms = read_advisor(tmp_path / "extension").latency.p50_ms
    assert p50_ms == expected_ms if expected_ms else p50_ms > 100


def test_stored_latency_of_a_model_that_is_slower_now_gives_no_verdict(
    tmp_path, table, monkeypatch
):
    run_experiment(tmp_path, table | {"guard": {"advice_deadline_ms": 200}})
    monkeypatch.setenv("SERVER_TOKEN", "0.21")
    spec = gact.load_experiment(tmp_path / "run/experiment.toml")
    with pytest.raises(RunError, match="the advisor has turned slow"):
        gact.run_experiment(spec, tmp_path / "extension", "sim", control=False)


LATE_SLOWDOWN = """
import time, gact

def compute_hint(call_id):
    time.sleep(0.25 * (call_id in SLOW_CALL_IDS))  # like a GPU's model, it uses no CPU time
    return {"timeout_ms": 1500}

class Model(gact.Advisor):
    def advise(self, observation):
        return compute_hint(observation.call_id)

class BatchModel(gact.BatchAdvisor):
    def create_state(self, context):
        return None

    def advise_batch(self, observations, states):
        return [compute_hint(observations[0].call_id)] * len(observations), states

class ModelWithSlowBatches(BatchModel):
    def advise_batch(self, observations, states):
        call_id = observations[0].call_id if len(observations) > 1 else 0
        return [compute_hint(call_id)] * len(observations), states
"""


def run_with_slow_calls(tmp_path, table, call_ids, **keys):
    (tmp_path / "model.py").write_text(LATE_SLOWDOWN.replace("SLOW_CALL_IDS", repr(call_ids)))
    table |= {"duration_s": 50, "guard": {"advice_deadline_ms": 200}}
    return run_experiment(tmp_path, table | {"advisor": table["advisor"] | keys})


@pytest.mark.parametrize(
    ("call_ids", "keys"),
    [
        (range(70, 78), {}),
        (range(70, 118, 6), {}),
        (range(70, 78), {"target": "model.py:BatchModel", "max_batch_size": 16}),
    ],
    ids=["in-a-row", "every-sixth", "batched"],
)
def test_model_that_turns_slow_after_its_trial_gets_no_verdict(tmp_path, table, call_ids, keys):
    with pytest.raises(RunError, match="the advisor has turned slow: 8 of the last 64 calls"):
        run_with_slow_calls(tmp_path, table, call_ids, **keys)


def test_slow_batches_of_quick_calls_do_not_void_the_run(tmp_path, table):
    keys = {"target": "model.py:ModelWithSlowBatches", "max_batch_size": 2}
    verdict = run_with_slow_calls(tmp_path, table, range(70, 78), **keys)
    assert verdict.advisor["call_count"] > 78 and verdict.advisor["underrated_call_count"] < 8


def test_few_slow_calls_after_the_trial_cause_a_warning(tmp_path, table):
    warnings = run_with_slow_calls(tmp_path, table, range(70, 73)).warnings
    assert any("exceeded the advice deadline in wall time" in text for text in warnings)
