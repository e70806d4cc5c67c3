"""An external advisor's measured latency and reported version, in runs and campaigns."""

import os
import shutil
import signal
import subprocess
import time
from types import SimpleNamespace

import pytest
import tomli_w

import gact
from gact.advisors.hosting.call_timer import CallTimer
from gact.campaign.advisors import try_advisors
from gact.campaign.jobs import build_jobs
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
        ([2, 99, 3, 700], {}),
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
import os, signal, time, gact

def compute_hint(call_id):
    end_s = time.thread_time() + 0.3
    if call_id in SLOW_CALL_IDS:
        SLOW_STATEMENT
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

class ModelWithCache(BatchModel):
    max_call_id = -1

    def advise_batch(self, observations, states):
        call_id = observations[0].call_id
        hint = compute_hint(call_id if call_id > self.max_call_id else -1)
        self.max_call_id = max(self.max_call_id, call_id)
        return [hint] * len(observations), states
"""
SLEEP = "time.sleep(0.3)"  # like a GPU's model, it uses no CPU time
SPIN = "while time.thread_time() < end_s: pass"
BATCH_MODEL = {"target": "model.py:BatchModel", "max_batch_size": 16}


def write_slow_model(tmp_path, table, call_ids, statement=SLEEP, **keys):
    code = LATE_SLOWDOWN.replace("SLOW_CALL_IDS", repr(call_ids))
    (tmp_path / "model.py").write_text(code.replace("SLOW_STATEMENT", statement))
    table |= {"duration_s": 50, "guard": {"advice_deadline_ms": 200}}
    return table | {"advisor": table["advisor"] | keys}


@pytest.mark.parametrize(
    ("statement", "keys"),
    [
        (SLEEP, {}),
        (SPIN, {}),
        (SLEEP, BATCH_MODEL),
        (SPIN, BATCH_MODEL | {"max_batch_size": 1}),
        (SLEEP, BATCH_MODEL | {"target": "model.py:ModelWithCache"}),
        (SLEEP, {"sandbox": False}),
    ],
    ids=["waiting", "computing", "batched", "lone", "quick-when-repeated", "unconfined"],
)
def test_model_with_one_slow_call_after_its_trial_gets_no_verdict(tmp_path, table, statement, keys):
    with pytest.raises(RunError, match=r"turned slow: .* guard\.advice_deadline_ms = 200"):
        run_experiment(tmp_path, write_slow_model(tmp_path, table, [70], statement, **keys))
    assert not (tmp_path / "run/verdict.json").exists()


def test_slow_call_is_late_with_the_latency_that_the_error_recommends(tmp_path, table):
    verdict = run_experiment(tmp_path, write_slow_model(tmp_path, table, [70], latency="measured"))
    assert verdict.advice.rejection_counts["late"] >= 4


@pytest.mark.parametrize("keys", [{}, BATCH_MODEL])
def test_slow_warm_up_does_not_void_the_run(tmp_path, table, keys):
    verdict = run_experiment(tmp_path, write_slow_model(tmp_path, table, [0, 1], **keys))
    assert verdict.advisor["call_count"] > 78


def test_model_that_is_slow_only_throughout_its_trial_gets_no_verdict(tmp_path, table):
    slow = write_slow_model(tmp_path, table, range(8), "time.sleep(0.85)")
    with pytest.raises(RunError, match=r"turned quick: .* guard\.advice_deadline_ms = 800"):
        run_experiment(tmp_path, slow | {"guard": {"advice_deadline_ms": 800}})


def test_calls_that_would_wait_for_each_other_beyond_the_deadline_void_the_run(tmp_path, table):
    keys = {"duration_s": 40, "guard": {"advice_deadline_ms": 800}}
    lone = write_slow_model(tmp_path, table, [70], "time.sleep(0.6)") | keys
    assert run_experiment(tmp_path, lone, "lone").advisor["call_count"] > 78
    queued = write_slow_model(tmp_path, table, range(70, 78), "time.sleep(0.6)") | keys
    with pytest.raises(RunError, match="the advisor has turned slow"):
        run_experiment(tmp_path, queued)


def test_slow_batches_of_quick_calls_do_not_void_the_run(tmp_path, table):
    keys = {"target": "model.py:ModelWithSlowBatches", "max_batch_size": 2}
    verdict = run_experiment(tmp_path, write_slow_model(tmp_path, table, range(70, 74), **keys))
    assert verdict.advisor["call_count"] > 78


STARVATION = """os.sched_setaffinity(0, [{core}])
        end_s = time.monotonic() + 0.3
        for pid in {pids}: os.kill(pid, signal.SIGCONT)
        while time.monotonic() < end_s: pass
        for pid in {pids}: os.kill(pid, signal.SIGSTOP)"""


@pytest.fixture
def starvation():
    """A statement during which six processes outside the advisor compete for its core."""
    core, argv = min(os.sched_getaffinity(0)), ["sh", "-c", "while :; do :; done"]
    processes = [subprocess.Popen(argv, start_new_session=True) for _ in range(6)]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        os.sched_setaffinity(process.pid, [core])
    yield STARVATION.format(core=core, pids=[process.pid for process in processes])
    for process in processes:
        process.kill()
        process.wait()


@pytest.mark.parametrize("keys", [{}, BATCH_MODEL])
def test_calls_that_wait_for_a_core_do_not_change_the_trace(tmp_path, table, starvation, keys):
    keys = keys | {"sandbox": False}
    starved = write_slow_model(tmp_path, table, range(70, 78), starvation, **keys)
    verdict = run_experiment(tmp_path, starved)
    assert verdict.advisor["response_max_ms"] >= 300
    quick = write_slow_model(tmp_path, table, [], latency={"p50_ms": 1}, **keys)
    assert run_experiment(tmp_path, quick, "quick").trace_digest == verdict.trace_digest


@pytest.mark.parametrize("keys", [{}, BATCH_MODEL])
def test_trial_omits_waits_for_a_core(tmp_path, table, starvation, keys):
    starved = write_slow_model(tmp_path, table, [10, 11, 12], starvation, sandbox=False, **keys)
    starved |= {"duration_s": 8, "guard": {"advice_deadline_ms": 800}}
    run_experiment(tmp_path, starved)
    assert read_advisor(tmp_path / "run").latency.list_percentiles_ms() == [1, 1, 1]


def test_trial_omits_warm_up_calls(tmp_path, table):
    run_experiment(tmp_path, write_slow_model(tmp_path, table, range(4)) | {"duration_s": 2})
    assert read_advisor(tmp_path / "run").latency.list_percentiles_ms() == [1, 1, 1]


KILLED_MODEL = """
import os, time, gact

class Model(gact.Advisor):
    def advise(self, observation):
        time.sleep(0.115)

if not os.path.exists(path := os.environ["SERVER_TOKEN"]):
    open(path, "w").close()
    Model.METHOD = lambda *_: os.kill(os.getpid(), 9)
"""
LOCKING_MODEL = """
import fcntl, os, time, gact

class Model(gact.Advisor):
    def setup(self, context):
        self.file = open(os.environ["SERVER_TOKEN"], "w")
        fcntl.flock(self.file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(2)
"""
JOLTEON_MODEL = """
import time, gact

class Model(gact.BatchAdvisor):
    def setup(self, options):
        self.step = options.step

    def create_state(self, context):
        assert context.protocol == "jolteon" or self.step != "create_state"
        return context.protocol

    def advise_batch(self, observations, states):
        assert states[0] == "jolteon"
        time.sleep(0.115)
        return [None] * len(states), states
"""


@pytest.mark.parametrize("step", ["create_state", "advise_batch"])
def test_failure_in_one_experiment_does_not_reach_the_trial_of_another(tmp_path, table, step):
    (tmp_path / "model.py").write_text(JOLTEON_MODEL)
    table["advisor"] |= {"options": {"step": step}}
    cases = [{"cluster": {"protocol": name}} for name in ("simplex", "jolteon", "simplex")]
    campaign = {"runtime": "sim", "set": table, "experiments": [{"cases": cases}]}
    cases[2]["seed"] = 2
    (tmp_path / "campaign.toml").write_text(tomli_w.dumps(campaign))
    jobs, failures = try_advisors(build_jobs(gact.load_campaign(tmp_path / "campaign.toml")), 1)
    advisors = [job.spec.advisor for job in jobs if job.spec.advisor.is_external]
    assert not failures and {advisor.latency.p50_ms for advisor in advisors} == {119}


def test_trials_keep_to_the_run_limit(tmp_path, table, monkeypatch):
    (tmp_path / "model.py").write_text(LOCKING_MODEL)
    table["advisor"] |= {"sandbox": False, "latency": {"p50_ms": 1}, "max_concurrent_run_count": 1}
    monkeypatch.setenv("SERVER_TOKEN", str(tmp_path / "lock"))
    experiments = [{"sweep": {"cluster.node_count": [4, 7]}}]
    campaign = {"runtime": "sim", "set": table, "experiments": experiments}
    (tmp_path / "campaign.toml").write_text(tomli_w.dumps(campaign))
    assert not try_advisors(build_jobs(gact.load_campaign(tmp_path / "campaign.toml")), 2)[1]


@pytest.mark.parametrize("method", ["setup", "advise"])
def test_trial_whose_advisor_is_killed_is_repeated(tmp_path, table, monkeypatch, method):
    (tmp_path / "model.py").write_text(KILLED_MODEL.replace("METHOD", method))
    monkeypatch.setenv("SERVER_TOKEN", str(tmp_path / "killed"))
    table["advisor"] |= {"sandbox": False}
    trial = advisor_trials.run_trial(build_experiment(table, "test", tmp_path), True)
    assert (tmp_path / "killed").exists() and trial.latency.p50_ms == 119


def test_reported_time_counts_if_the_caller_saw_no_wait():
    timer = CallTimer(list)
    timer.start_call(0.1)
    assert timer.read_time_line(b"own time 0.125") and timer.measure_own_time_s() == 0.125


def test_suspension_of_the_caller_is_not_the_advisors_time():
    timer = CallTimer(list)
    timer.start_call(0.2)
    timer.poll_descriptors(SimpleNamespace(poll=lambda timeout_ms: time.sleep(0.3) or [(0, 1)]))
    assert timer.measure_own_time_s() <= 0.025


@pytest.mark.parametrize("is_branch", [False, True])
def test_system_time_counts_only_outside_a_branch(is_branch):
    def read_zeros(timeout_ms):
        end_s = time.thread_time() + 0.002
        while time.thread_time() < end_s:
            os.readv(file.fileno(), [buffer])
        return []

    timer, buffer = CallTimer(lambda: [os.getpid()]), bytearray(1 << 22)
    if is_branch:
        timer.enter_branch()
    with open("/dev/zero", "rb") as file:
        timer.start_call(0.2)
        for _ in range(200):
            timer.poll_descriptors(SimpleNamespace(poll=read_zeros))
    assert (timer.measure_own_time_s() > 0.2) != is_branch
