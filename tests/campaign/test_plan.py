from collections import Counter
from pathlib import Path
from statistics import mean
from typing import get_args

import pytest

from gact.campaign.extension import find_plan_change
from gact.campaign.jobs import build_jobs
from gact.campaign.plan import load_campaign
from gact.errors import InputError
from gact.spec.faults import Behavior, FaultKind
from tests.campaign.support import CAMPAIGN, write_campaign

EXAMPLES = Path(__file__).parents[2] / "examples"


def test_cases_are_crossed_with_the_sweep_and_equal_controls_are_shared(tmp_path):
    text = """
    runtime = "sim"
    replay_fraction = 0.25
    [[experiments]]
    file = "base.toml"
    cases = [{ cluster.node_count = 7, load.rate_per_s = 70 }, { "cluster.node_count" = 10 }]
    sweep = { seed = "1-3", advisor.kind = ["good", "flapping"] }
    """
    plan = load_campaign(write_campaign(tmp_path, text))
    specs = [experiment.spec for experiment in plan.experiments]
    assert len({experiment.input_digest for experiment in plan.experiments}) == 12
    assert {(spec.cluster.node_count, spec.load.rate_per_s) for spec in specs} == {
        (7, 70),
        (10, 200),
    }
    assert plan.experiments[-1].id == "0011-base-n10-seed3-flapping"
    steps = [job.id.split(".")[1] for job in build_jobs(plan)]
    assert [steps.count(step) for step in ("control", "advised", "replay")] == [6, 12, 3]


def test_live_and_sim_entries_do_not_share_a_control(tmp_path):
    text = 'runtime = "sim"\n[[experiments]]\n[[experiments]]\nruntime = "live"'
    simulated, live = load_campaign(write_campaign(tmp_path, text)).experiments
    assert (simulated.runtime, live.runtime) == ("sim", "live")
    assert simulated.control_id != live.control_id


def test_command_line_overrides_entry_overrides_campaign_overrides_file(tmp_path):
    text = """
    set = { duration_s = 5, seed = 5, cluster.node_count = 5 }
    [[experiments]]
    file = "base.toml"
    set = { seed = 6, cluster.node_count = 6 }
    """
    spec = load_campaign(write_campaign(tmp_path, text), {"seed": 7}).experiments[0].spec
    assert (spec.duration_s, spec.cluster.node_count, spec.seed) == (5, 6, 7)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", r"at least one \[\[experiments\]\]"),
        ("[[experiments]]\nswep = {}", r"mean experiments\[0\].sweep"),
        ("[[experiments]]\nsweep = { seed = [] }", "expected a non-empty array"),
        ("[[experiments]]\nsweep = { seed = 3 }", "sweep.seed = 3"),
        ('[[experiments]]\nsweep = { seed = "1-999999999999" }', "at most 100000"),
        (
            "[[experiments]]\nsweep = { seed = [1] }\ncases = [{ seed = 2 }]",
            "case and in the sweep",
        ),
    ],
)
def test_malformed_campaign_is_rejected(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        load_campaign(write_campaign(tmp_path, text))


def test_name_cannot_leave_the_output_directory(tmp_path):
    plan = load_campaign(write_campaign(tmp_path, '[[experiments]]\nname = "../../a b"'))
    assert plan.experiments[0].id == "0000-a-b"


def test_id_names_the_plugin_classes_and_the_disabled_rules(tmp_path):
    text = """
    [[experiments]]
    name = "a"
    cases = [
        { plugins.rules = ["lab.py:SlewRule"] },
        { plugins.baseline = "lab.py:Doubling" },
        { guard.disabled_rules = ["cost-budget"] },
        { guard.disabled_rules = [] },
    ]
    """
    plan = load_campaign(write_campaign(tmp_path, text))
    assert [experiment.id for experiment in plan.experiments] == [
        "0000-a-slewrule",
        "0001-a-doubling",
        "0002-a-without-cost-budget",
        "0003-a",
    ]


def test_target_needs_a_kind_from_some_layer_of_overrides(tmp_path):
    (tmp_path / "model.py").write_text("")
    (tmp_path / "good.toml").write_text('advisor.kind = "good"')
    text = """
    set.advisor.target = "model.py:Model"
    [[experiments]]
    file = "good.toml"
    cases = [{}, { advisor.kind = "python" }, { advisor.kind = "good" }]
    """
    ignored, *others = load_campaign(write_campaign(tmp_path, text)).experiments
    assert 'expected advisor.kind = "python" too' in ignored.error
    assert [experiment.spec.advisor.kind for experiment in others] == ["python", "good"]


def test_changed_specification_code_or_advisor_file_is_detected(tmp_path):
    entry = '[[experiments]]\nset.advisor = { kind = "python", target = "model.py:Model" }'
    path = write_campaign(tmp_path, CAMPAIGN + entry)
    with_missing_file = load_campaign(path)
    assert "model.py" in with_missing_file.experiments[2].error
    (tmp_path / "model.py").write_text("VERSION = 1")
    plan = load_campaign(path)
    assert find_plan_change(with_missing_file, plan) is None
    assert "specification of 0000" in find_plan_change(plan, load_campaign(path, {"seed": 2}))
    (tmp_path / "model.py").write_text("VERSION = 2")
    assert "advisor's files of 0002" in find_plan_change(plan, load_campaign(path))
    with_missing_file.code_digest = "another"
    assert "code" in find_plan_change(with_missing_file, plan)


def test_night_has_the_documented_mix():
    experiments = load_campaign(EXAMPLES / "night.toml").experiments
    assert [experiment.error for experiment in experiments] == [None] * 400
    specs = [experiment.spec for experiment in experiments]
    node_counts = [spec.cluster.node_count for spec in specs]
    assert (mean(node_counts), node_counts.count(1000)) == (450, 40)
    assert {(spec.duration_s, spec.load.rate_per_s) for spec in specs} == {(1800, 20_000)}
    assert sum(experiment.is_replayed for experiment in experiments) == 20
    assert {fault.kind for spec in specs for fault in spec.faults} == set(get_args(FaultKind)) - {
        "slow_cpu"
    }
    behaviors = {item.behavior for spec in specs for item in spec.byzantine}
    # The benchmark is fixed.
    later_behaviors = {"stretch-timeout", "inconsistent-encoding", "false-suspicion"}
    assert behaviors == set(get_args(Behavior)) - later_behaviors


def test_infinite_sweep_values_have_distinct_labels(tmp_path):
    text = '[[experiments]]\nsweep = { "advisor.options.limit" = [inf, -inf] }'
    plan = load_campaign(write_campaign(tmp_path, text))
    labels = [item.parameters["advisor.options.limit"] for item in plan.experiments]
    assert labels == ["inf", "-inf"]


@pytest.mark.parametrize("overrides", [{"load": {"rate_per_s": 100}}, {"load.rate_per_s": 100}])
def test_parameters_name_the_values_that_run(tmp_path, overrides):
    (tmp_path / "c.toml").write_text(
        '[[experiments]]\ncases = [{ advisor.options.q."0.5" = 1 }]\n'
        'sweep = { load.rate_per_s = [5], "faults[0].nodes" = ["1"] }'
    )
    overrides = overrides | {"faults": [{"kind": "crash", "nodes": "2"}]}
    (experiment,) = load_campaign(tmp_path / "c.toml", overrides).experiments
    assert list(experiment.parameters.values()) == ["1", "100", "2"]
    assert experiment.spec.advisor.options == {"q": {"0.5": 1}}


def test_file_beside_the_advisor_does_not_change_the_replay_sample(tmp_path):
    (tmp_path / "c.toml").write_text(
        'replay_fraction = 0.5\n[[experiments]]\nsweep.seed = "1-20"\n'
        'set.advisor = { kind = "python", target = "model.py:Model" }'
    )
    samples = []
    for name in ("model.py", "plot.py"):
        (tmp_path / name).touch()
        samples.append(
            [item.is_replayed for item in load_campaign(tmp_path / "c.toml").experiments]
        )
    assert samples[0] == samples[1] and sum(samples[0]) == 10


def test_swept_empty_table_reveals_no_unswept_option(tmp_path):
    (tmp_path / "e.toml").write_text('advisor.options.llm = { key = "secret", temperature = 0 }')
    sweep = "sweep = { advisor.options.llm = [{}, { temperature = 1 }] }"
    (tmp_path / "c.toml").write_text(f'[[experiments]]\nfile = "e.toml"\n{sweep}')
    experiments = load_campaign(tmp_path / "c.toml").experiments
    assert [item.error for item in experiments] == [None, None]
    assert "secret" not in str([(item.id, item.parameters) for item in experiments])


def test_learned_night_has_the_documented_mix():
    experiments = load_campaign(EXAMPLES / "learned-night.toml").experiments
    assert [experiment.error for experiment in experiments] == [None] * 400
    specs = [experiment.spec for experiment in experiments]
    assert mean(spec.cluster.node_count for spec in specs) == 450
    assert {(spec.duration_s, spec.load.rate_per_s) for spec in specs} == {(1800, 20_000)}
    assert len({experiment.control_id for experiment in experiments}) == 100
    models = Counter((x.advisor.target, x.advisor.options.get("size", "")) for x in specs)
    assert sorted(models.values()) == [40, 40, 320]
    largest = max(specs, key=lambda spec: spec.cluster.node_count)
    links = Counter(largest.list_address_links()[:1000])
    assert sorted(links.values()) == [150, 250, 600]
    assert sum(node.cpu_time_factor == 2 for node in largest.list_node_hardware()) == 200
