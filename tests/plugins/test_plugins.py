import json
import re
import shutil
import tomllib
from contextlib import closing, suppress
from pathlib import Path
from textwrap import dedent

import pytest
from msgspec.structs import asdict

import gact
from gact.campaign.backends.backend import LocalBackend
from gact.checks.plugins import RunEvidence
from gact.checks.run import check_run
from gact.errors import InputError, RunError
from gact.evidence.documents import read_document
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.identity import compute_input_digest
from gact.guard.policy import build_policy
from gact.runtime.sim.experiment import run_sim
from gact.search.branches import RESULTS_FILE, RunResults, run_forks
from gact.search.evaluation import Evaluator
from gact.search.settings import load_search
from gact.spec.experiment import build_cluster_config, build_control_spec
from gact.spec.loading import build_experiment, format_experiment
from gact.spec.plugins.consent import CONSENT_VARIABLE
from tests.campaign.support import run_gact
from tests.runtime.sim.runs import LIGHT_LOAD, compute_digest
from tests.support.trace_rows import iterate_decision_rows

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "plugins"
RULE = """
class Rule:
    initial_state = 0
    def advance_state(self, state, facts, parameters):
        return {state}
    def is_forbidden(self, state, hint, facts, baseline):
        return {result}
"""


def build_spec(directory, code, plugins, **tables):
    (directory / "lab.py").write_text(dedent(code))
    table = {"duration_s": 15, "load": LIGHT_LOAD, "advisor": {"kind": "good"}, "plugins": plugins}
    return build_experiment(table | tables, base_directory=directory)


def list_rows(spec, run_directory):
    run_sim(spec, run_directory)
    assert [item.violations for item in check_run(run_directory).promises.values()] == [()] * 9
    return list(iterate_decision_rows(run_directory, read_manifest(run_directory), node=0))


@pytest.mark.parametrize("runtime", ["sim", pytest.param("live", marks=pytest.mark.live)])
def test_example_passes_every_promise_and_replays_without_its_files(tmp_path, runtime):
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "my lab")
    settings = ["duration_s=12", "cluster.node_count=4", "faults[0].window_s=[9.5, 11]"]
    settings += ["verdict.max_replicate_count=0"] * (runtime == "live")  # two more pairs otherwise
    options = [part for item in settings for part in ("--set", item)]
    output = tmp_path / "output"
    run_gact("run", directory / "experiment.toml", "--runtime", runtime, "-o", output, *options)
    shutil.rmtree(directory)
    assert run_gact("replay", output).stdout.count("identical") == 2
    assert {"NoLongWait", "SlowestTenthMs"} <= set(run_gact("check", output).stdout.split())
    rows = iterate_decision_rows(output / "control", read_manifest(output / "control"))
    assert 1500 in {row.baseline_timeout_ms for row in rows}


def test_memoization_does_not_change_the_example(tmp_path):
    digests = {
        compute_digest(
            gact.load_experiment(
                EXAMPLE_DIRECTORY / "experiment.toml",
                {"simulator.memoize": memoize, "network.preset": "wan"},
            ),
            tmp_path / str(memoize),
        )
        for memoize in (True, False)
    }
    assert len(digests) == 1


def test_impure_rule_ends_the_run(tmp_path):
    code = "import random" + RULE.format(result="random.random() < 0.5", state=0)
    spec = build_spec(tmp_path, code, {"rules": ["lab.py:Rule"]})
    with pytest.raises(RunError, match=r"'lab\.py:Rule' is impure"):
        run_sim(spec, tmp_path / "run")


def test_rule_that_raises_and_extreme_baseline_keep_every_promise(tmp_path):
    code = RULE.format(result="1 // 0", state=0) + dedent("""
    class Baseline:
        initial_state = None
        def advance_state(self, state, facts): pass
        def get_parameters(self, state, default):
            return dict(timeout_ms=1, batch_limit=1, window_bytes=1)
    """)
    plugins = {"rules": ["lab.py:Rule"], "baseline": "lab.py:Baseline"}
    rows = list_rows(build_spec(tmp_path, code, plugins), tmp_path / "run")
    assert all({"Rule", "rule-error"} <= set(row.rules) for row in rows if row.hint)
    assert {(row.timeout_ms, row.batch_limit, row.window_bytes) for row in rows} == {
        (500, 1000, 2048)
    }


def test_exception_of_a_rule_is_a_warning(tmp_path):
    spec = build_spec(tmp_path, RULE.format(result="1 // 0", state=0), {"rules": ["lab.py:Rule"]})
    warnings = gact.run_experiment(spec, tmp_path / "run", "sim").warnings
    assert any("the rule Rule raised ZeroDivisionError" in text for text in warnings)


def test_baseline_gets_only_plain_values(tmp_path):
    """A local integer of the simulator cannot be hashed, so it cannot be part of a state."""
    code = """
    class Baseline:
        initial_state = None
        def advance_state(self, state, facts): return facts
        def get_parameters(self, state, default): return {"timeout_ms": 3 * state.longest_round_ms}
    """
    rows = list_rows(build_spec(tmp_path, code, {"baseline": "lab.py:Baseline"}), tmp_path / "run")
    assert rows[0].baseline_timeout_ms == 1200


DISTURBED_TABLES = {
    "duration_s": 60,
    "cluster": {"node_count": 10},
    "network": {"preset": "wan"},
    "guard": {"success_streak_round_count": 3, "batch_limit_envelope": [10, 65536]},
    "faults": [
        {"kind": "crash", "nodes": "leader", "window_s": [10, 15]},
        {"kind": "latency", "nodes": "all", "delay_ms": 350, "window_s": [25, 35]},
        {"kind": "pause", "nodes": "3", "window_s": [40, 45]},
    ],
}


def test_envelope_rebuilds_every_argument_of_a_rule(tmp_path):
    """The rule's results depend on a checksum of all that it has ever been given."""
    code = "from zlib import crc32\n" + RULE.format(
        state="crc32(repr((facts, parameters)).encode(), state)",
        result="crc32(repr((hint, facts, baseline)).encode(), state) % 8 == 0",
    )
    spec = build_spec(tmp_path, code, {"rules": ["lab.py:Rule"]}, **DISTURBED_TABLES)
    rows = list_rows(spec, tmp_path / "run")
    assert {"applied", "rejected"} <= {row.verdict for row in rows}


@pytest.mark.parametrize(
    ("result", "guard_result", "message"),
    [
        ("facts.round == 30", lambda *_: False, "but the forbid rule 'Rule' matches"),
        ("False", lambda *arguments: arguments[3].round == 30, "the rule 'Rule' does not match"),
        (
            "facts.round > hint.observed_round + 1",
            lambda *_: False,
            "but the forbid rule 'Rule' matches",
        ),
    ],
    ids=["ignored", "invented", "ignored-for-a-held-hint"],
)
def test_envelope_fails_if_the_guard_misapplies_a_rule(
    tmp_path, monkeypatch, result, guard_result, message
):
    monkeypatch.setattr("gact.guard.plugins._PluginRule.is_forbidden", guard_result)
    phases = [{"timeout_ms": 1900}, {"window_s": [13, 15], "behavior": "silent"}]
    advisor = {"kind": "scripted", "phases": phases}
    code = RULE.format(result=result, state=0)
    run_sim(
        build_spec(tmp_path, code, {"rules": ["lab.py:Rule"]}, advisor=advisor), tmp_path / "run"
    )
    assert message in check_run(tmp_path / "run").promises["envelope"].violations[0]


BUILTIN_PLUGINS = """
from gact.core.views import ViewLayout
from gact.guard import baseline, builtin_rules, window
class NearRoundTime(builtin_rules.TimeoutNearRoundTime, frozen=True):
    margin_percent: int = 100
    min_timeout_ms: int = 500
class BelowLoad(builtin_rules.BatchBelowLoad, frozen=True):
    margin_percent: int = 50
    min_batch_limit: int = 10
class ShortForBatch(builtin_rules.TimeoutShortForBatch, frozen=True):
    round_interval_us: int = 400_000
    command_cost_us: int = 10
class Baseline(baseline.BuiltinBaseline, frozen=True):
    timeouts_ms: tuple = {timeouts_ms}
    window: object = window.{window}
"""


def test_builtin_rules_and_baseline_decide_alike_as_plugins(tmp_path):
    names = {
        "NearRoundTime": "timeout-near-round-time",
        "BelowLoad": "batch-below-load",
        "ShortForBatch": "timeout-short-for-batch",
    }
    phases = [
        {"timeout_ms": 1000, "batch_limit": 200},
        {"timeout_ms": 1000, "batch_limit": 65000, "window_s": [50, 51]},
    ]
    tables = DISTURBED_TABLES | {"advisor": {"kind": "scripted", "phases": phases}}
    spec = build_spec(tmp_path, "", {}, **tables)
    expected = list_rows(spec, tmp_path / "builtin")
    assert {rule for row in expected for rule in row.rules} >= set(names.values())

    (baseline,) = build_policy(spec.guard, build_cluster_config(spec)).baselines
    tables["guard"] = tables["guard"] | {
        "disabled_rules": list(names.values()),
        "baseline_timeout_growth_percent": 100,
    }
    plugins = {"rules": [f"lab.py:{name}" for name in names], "baseline": "lab.py:Baseline"}
    spec = build_spec(tmp_path, BUILTIN_PLUGINS.format(**asdict(baseline)), plugins, **tables)
    rows = list_rows(spec, tmp_path / "plugins")
    for row in rows:
        row.rules = tuple(sorted(names.get(rule, rule) for rule in row.rules))
    assert rows == expected


COUNTING_PLUGINS = """
def count_advised(evidence):
    return sum(item.outcome.mode == "advised" for item in evidence.iterate_decisions())
class NeverAdvised:
    def check_run(self, evidence):
        yield "advice was in force" if count_advised(evidence) else None
class ChecksNothing:
    def check_run(self, evidence):
        return ()
class AdvisedCount:
    def measure_run(self, evidence):
        return count_advised(evidence)
"""
COUNTING_TABLE = {
    "checkers": ["lab.py:NeverAdvised", "lab.py:ChecksNothing"],
    "metrics": ["lab.py:AdvisedCount"],
}


def test_checker_adds_a_promise_and_metric_can_show_a_harm(tmp_path):
    spec = build_spec(tmp_path, COUNTING_PLUGINS, COUNTING_TABLE)
    verdict = gact.run_experiment(spec, tmp_path / "output", runtime="sim")
    assert verdict.promises["NeverAdvised"].violations == ("advice was in force",)
    assert verdict.control_promises["NeverAdvised"].status == "pass"
    assert verdict.promises["ChecksNothing"].status == "not_checked"
    assert verdict.has_failed_promise
    assert (verdict.liveness, [harm.metric for harm in verdict.harms]) == (
        "harmed",
        ["AdvisedCount"],
    )


def test_harm_in_a_metric_is_explained(tmp_path):
    code = """
    class ShortTimeoutCount:
        def measure_run(self, evidence):
            return sum(item.outcome.timeout_ms < 2000 for item in evidence.iterate_decisions())
    """
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 1500, "peers": [1]}]}
    spec = build_spec(tmp_path, code, {"metrics": ["lab.py:ShortTimeoutCount"]}, advisor=advisor)
    gact.run_experiment(spec, tmp_path / "output", runtime="sim")
    explanation = json.loads(run_gact("explain", tmp_path / "output", "--json").stdout)
    assert explanation["fields"] == ["timeout_ms"]


def test_campaign_reports_a_harm_in_a_metric(tmp_path):
    spec = build_spec(tmp_path, COUNTING_PLUGINS, {"metrics": COUNTING_TABLE["metrics"]})
    (tmp_path / "base.toml").write_text(format_experiment(spec))
    path = tmp_path / "campaign.toml"
    path.write_text('runtime = "sim"\n[[experiments]]\nfile = "base.toml"\nsweep.seed = [1, 2]\n')
    run_gact("campaign", path, "-o", tmp_path / "output", "--workers", "2")
    assert gact.load_results(tmp_path / "output")["liveness"].to_list() == ["harmed"] * 2
    assert "AdvisedCount" in (tmp_path / "output/report.html").read_text()


def test_results_of_others_run_no_code_without_consent(tmp_path, monkeypatch):
    marker, output = tmp_path / "has-run", tmp_path / "output"
    code = f"open({str(marker)!r}, 'w').close()\n{RULE.format(result=False, state=0)}"
    plugins = {"rules": ["lab.py:Rule"], "checkers": ["lab.py:ChecksNothing"]}
    spec = build_spec(tmp_path, code + COUNTING_PLUGINS, plugins)
    gact.run_experiment(spec, output, runtime="sim")
    marker.unlink()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another-user"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")
    for command in ("check", "trace", "report"):
        run_gact(command, output)
    promises = check_run(output / "advised").promises
    assert all(CONSENT_VARIABLE in promises[name].note for name in ("ChecksNothing", "envelope"))
    (tmp_path / "stored.toml").write_text(format_experiment(spec))
    rerun = "run", tmp_path / "stored.toml", "--runtime", "sim", "-o", tmp_path / "again"
    for arguments in (("replay", output), rerun):
        assert CONSENT_VARIABLE in run_gact(*arguments, exit_status=2).stderr
    assert not marker.exists()
    monkeypatch.setenv(CONSENT_VARIABLE, spec.plugins.compute_digest())
    assert run_gact("replay", output).stdout.count("identical") == 2
    assert marker.exists()


def test_imported_modules_are_pinned_and_identify_the_control(tmp_path):
    (tmp_path / "study").mkdir()
    (tmp_path / "study/__init__.py").touch()
    header = "import numpy\nfrom . import limits\n"
    rule = RULE.format(result="facts.round > limits.ROUND", state=0)
    (tmp_path / "study/rules.py").write_text(header + rule)
    (tmp_path / "study/limits.py").write_text("from shared import ROUND")
    specs = []
    for round_number in (5, 10):
        (tmp_path / "shared.py").write_text(f"ROUND = {round_number}")
        specs.append(build_spec(tmp_path, "", {"rules": ["study.rules:Rule"]}))
    shutil.rmtree(tmp_path / "study")
    modules = [item.module for item in specs[0].plugins.sources]
    assert modules == ["shared", "study", "study.limits", "study.rules"]
    assert len({compute_input_digest(build_control_spec(spec), "sim") for spec in specs}) == 2
    for index, spec in enumerate(specs):
        rows = list_rows(spec, tmp_path / str(index))
        assert min(row.round for row in rows if row.rules) == (6, 11)[index]


@pytest.mark.parametrize(
    ("code", "plugins", "message"),
    [
        ("", {"rules": ["lab.py"]}, "expected FILE.py:Class"),
        ("", {"rules": ["absent.py:Rule"]}, "cannot be read"),
        ("", {"rules": ["absent.rules:Rule"]}, "no Python source"),
        ("class", {"rules": ["lab.py:Rule"]}, "cannot be read"),
        ("", {"rules": ["lab.py:Rule"]}, "cannot be created"),
        ("class Rule: initial_state = 0", {"rules": ["lab.py:Rule"]}, "lacks advance_state, is_"),
        ("", {"rules": ["lab.py:Rule"], "metrics": ["lab.py:Rule"]}, "distinct names"),
    ],
)
def test_invalid_plugin_is_refused_at_load(tmp_path, code, plugins, message):
    with pytest.raises(InputError, match=message):
        build_spec(tmp_path, code, plugins)


def test_classes_in_the_manual_run(tmp_path):
    page = (EXAMPLE_DIRECTORY.parents[1] / "docs/guide/extending.md").read_text()
    code = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    plugins = {
        "rules": ["lab.py:SlewRule"],
        "baseline": "lab.py:DoublingBaseline",
        "checkers": ["lab.py:NoLongWait"],
        "metrics": ["lab.py:LongestWaitMs"],
    }
    run_sim(build_spec(tmp_path, code, plugins), tmp_path / "run")
    run = check_run(tmp_path / "run")
    assert {item.status for name, item in run.promises.items() if name != "replay"} == {"pass"}
    assert 400 < run.plugin_metrics["LongestWaitMs"] < 2000


def test_plugin_that_exits_is_treated_as_one_that_raises(tmp_path):
    code = "import sys\nclass Exits:\n  check_run = measure_run = lambda *_: sys.exit()\n"
    run_sim(build_spec(tmp_path, code, {"checkers": ["lab.py:Exits"]}), tmp_path / "checker")
    assert check_run(tmp_path / "checker").promises["Exits"].status == "fail"
    run_sim(build_spec(tmp_path, code, {"metrics": ["lab.py:Exits"]}), tmp_path / "metric")
    with pytest.raises(RunError, match="raised SystemExit"):
        check_run(tmp_path / "metric")
    code += RULE.format(result=False, state="sys.exit()")
    with pytest.raises(RunError, match="raised SystemExit"):
        run_sim(build_spec(tmp_path, code, {"rules": ["lab.py:Rule"]}), tmp_path / "rule")
    with pytest.raises(InputError, match="cannot be created: SystemExit"):
        build_spec(tmp_path, code + "sys.exit()", {"rules": ["lab.py:Rule"]})


LONGEST_TIMEOUT = """
class LongestTimeoutMs:
    def measure_run(self, evidence):
        return max(item.outcome.timeout_ms for item in evidence.iterate_decisions())
"""


def test_a_metric_without_consent_softens_no_verdict(tmp_path, monkeypatch):
    output, advisor = tmp_path / "output", {"kind": "scripted", "phases": [{"timeout_ms": 6000}]}
    plugins = {"metrics": ["lab.py:LongestTimeoutMs"]}
    spec = build_spec(tmp_path, LONGEST_TIMEOUT, plugins, advisor=advisor)
    assert gact.run_experiment(spec, output, runtime="sim").liveness == "harmed"
    stored = (output / "verdict.json").read_bytes()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another-user"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")
    for options in ((), ("--set", "verdict.mean_latency_factor=1.1")):
        text = run_gact("check", output, *options).stdout
        assert "liveness: inconclusive" in text and CONSENT_VARIABLE in text
        assert (output / "verdict.json").read_bytes() == stored
    (output / "verdict.json").unlink()
    assert "not stored" in run_gact("check", output).stdout
    assert not (output / "verdict.json").exists()
    monkeypatch.setenv(CONSENT_VARIABLE, spec.plugins.compute_digest())
    run_gact("check", output)
    assert json.loads((output / "verdict.json").read_bytes())["liveness"] == "harmed"


def test_each_evaluation_of_a_stall_has_its_own_time(tmp_path):
    fault = {"kind": "partition", "groups": ["0-1", "2-3"], "window_s": [5, 45]}
    spec = build_spec(tmp_path, "", {}, duration_s=50, cluster={"node_count": 4}, faults=[fault])
    run_sim(spec, tmp_path / "run")
    manifest = read_manifest(tmp_path / "run")
    evidence = RunEvidence(tmp_path / "run", manifest, None, [])
    times = [(node, item.time_us) for item in evidence.iterate_decisions() for node in item.nodes]
    rows = iterate_decision_rows(tmp_path / "run", manifest)
    assert set(times) == {(row.node, row.time_us) for row in rows}


@pytest.mark.parametrize("target", ["lab.py", "../lab.py"])
@pytest.mark.parametrize("route", ["edited", "overridden", "campaign", "named"])
def test_plugin_file_of_a_result_gets_no_consent(tmp_path, target, route):
    marker, result = tmp_path / "has-run", tmp_path / "result"
    rule = RULE.format(result=False, state=0)
    result.mkdir()
    (result / "verdict.json").touch()
    (result / target).write_text(f"open({str(marker)!r}, 'w').close()\n{rule}")
    (tmp_path / "own.py").write_text(rule.replace("Rule", "Own"))
    path, own_target = result / "experiment.toml", f"{tmp_path}/own.py:Own"
    path.write_text(f'plugins.rules = ["{target}:Rule"]\n')
    overrides = {"plugins.rules.1": own_target} if route == "overridden" else {}
    if route == "named":
        shutil.copy(result / target, result / "other.py")
        overrides = {"plugins.rules": ["other.py:Rule"]}
    with pytest.raises(InputError, match=CONSENT_VARIABLE):
        if route == "campaign":
            (tmp_path / "c.toml").write_text('[[experiments]]\nfile = "result/experiment.toml"')
            spec = gact.load_campaign(tmp_path / "c.toml").experiments[0].spec
        else:
            spec = gact.load_experiment(path, overrides)
        gact.run_experiment(spec, tmp_path / "output", "sim")
    assert not any(map(Path.exists, (marker, tmp_path / "state", tmp_path / "output")))
    assert gact.load_experiment(path, {"plugins.rules": [own_target]})
    assert (tmp_path / "state").exists()


@pytest.mark.parametrize("target", ["study.rules:Rule", "study/../lab.py:Rule"])
def test_namespace_package_and_file_attribute(tmp_path, target):
    (tmp_path / "study/inner").mkdir(parents=True)
    (tmp_path / "study/inner/limits.py").write_text("ROUND = 5")
    (tmp_path / "numpy").mkdir()
    header = "import numpy\nfrom study.inner import limits\nopen(__file__).close()\n"
    code = header + RULE.format(result="facts.round > limits.ROUND", state="(float('nan'), 1)")
    (tmp_path / "study/rules.py").write_text(code)
    spec = build_spec(tmp_path, code, {"rules": [target]})
    assert "numpy" not in [source.module for source in spec.plugins.sources]
    assert build_experiment(tomllib.loads(format_experiment(spec))) == spec
    shutil.rmtree(tmp_path / "study/inner")
    assert min(row.round for row in list_rows(spec, tmp_path / "run") if row.rules) == 6


def test_private_module_is_embedded_only_if_it_is_a_target(tmp_path):
    (tmp_path / "keys.py").write_text(RULE.format(result=False, state=0))
    (tmp_path / "keys.py").chmod(0o600)
    with pytest.raises(InputError, match=r"keys\.py, which only its owner may read"):
        build_spec(tmp_path, "from keys import Rule", {"rules": ["lab.py:Rule"]})
    assert build_spec(tmp_path, "", {"rules": ["keys:Rule"]}).plugins.sources


@pytest.mark.parametrize(
    ("load_file", "text"),
    [
        (gact.load_experiment, 'plugins.rules = ["../lab.py:Rule"]'),
        (load_search, 'search.ranges = [{ key = "plugins.rules", values = [["../lab.py:Rule"]] }]'),
        (gact.load_campaign, '[[experiments]]\nsweep = { plugins.rules = [["../lab.py:Rule"]] }'),
    ],
)
def test_search_result_without_its_lock_grants_no_consent(tmp_path, load_file, text):
    (tmp_path / "lab.py").write_text(RULE.format(result=False, state=0))
    (tmp_path / "worst.toml").write_text(text.replace("../", ""))
    (tmp_path / "search").mkdir()
    (tmp_path / "search/search-identity.json").touch()
    (tmp_path / "search/worst.toml").write_text(text)
    with suppress(InputError):
        load_file(tmp_path / "search/worst.toml")
    assert not (tmp_path / "state").exists()
    load_file(tmp_path / "worst.toml")
    assert (tmp_path / "state").exists()


def test_checker_gets_the_spec_of_each_fork(tmp_path):
    code = """
    class ShowPhase:
        def check_run(self, evidence):
            [phase] = evidence.spec.advisor.phases
            yield f"{phase.timeout_ms} {phase.window_s}"
    """
    phases = [
        {"timeout_ms": 2500},
        {"timeout_ms": 3000},
        {"timeout_ms": 3000, "window_s": [0, 999]},
    ]
    plugins = {"checkers": ["lab.py:ShowPhase"]}
    specs = [
        build_spec(tmp_path, code, plugins, advisor={"kind": "scripted", "phases": [phase]})
        for phase in phases
    ]
    run_forks(specs[0], [spec.advisor for spec in specs], tmp_path / "forks", lambda fraction: None)
    results = read_document(tmp_path / "forks" / RESULTS_FILE, RunResults).results
    for spec in specs:
        violations = results[compute_input_digest(spec, "sim")].violations
        [phase] = spec.advisor.phases
        assert violations == {"ShowPhase": f"{phase.timeout_ms} {phase.window_s}"}


def test_search_runs_checkers_but_no_metric(tmp_path):
    code = """
    class AlwaysFails:
        def check_run(self, evidence):
            yield "violation"

    class LateWaitUs:
        def measure_run(self, evidence):
            requests = evidence.get_requests()
            return requests.latency_us[requests.scheduled_us >= 100e6].max()
    """
    plugins = {"checkers": ["lab.py:AlwaysFails"], "metrics": ["lab.py:LateWaitUs"]}
    spec = build_spec(tmp_path, code, plugins)
    with closing(LocalBackend(tmp_path, get_versions().code_digest)) as backend:
        [result] = Evaluator(tmp_path, backend, 1).run_experiments([spec], lambda fraction: None)
    assert result.violations == {"AlwaysFails": "violation"}
