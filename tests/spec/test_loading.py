import re
import tomllib
from pathlib import Path

import pytest

from gact.errors import InputError
from gact.spec.experiment import ExperimentSpec, build_cluster_config, build_control_spec
from gact.spec.loading import MAX_FILE_BYTES, format_experiment, load_experiment
from gact.spec.overrides import parse_assignments

SAMPLE = """name = "tempête"
[cluster]
node_count = 150
[advisor]
kind = "scripted"
latency = { p50_ms = 3 }
[[advisor.phases]]
timeout_ms = { value = "baseline", multiplier = 0.5 }
[[guard.forbid]]
name = "small"
when = ["hint.batch_limit < 10000"]
[[faults]]
kind = "crash"
nodes = "f"
window_s = [10, 15]
"""


@pytest.fixture
def load_text(tmp_path):
    def load(text, *assignments):
        path = tmp_path / "my experiment.toml"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return load_experiment(path, parse_assignments(assignments))

    return load


def test_empty_file_has_the_defaults(load_text):
    assert load_text("") == ExperimentSpec()


def test_byte_order_mark_and_crlf_do_not_change_the_result(load_text):
    assert load_text("\ufeff" + SAMPLE.replace("\n", "\r\n")) == load_text(SAMPLE)


def test_formatted_experiment_loads_as_the_same_specification(load_text):
    spec = load_text(SAMPLE)
    assert load_text(format_experiment(spec)) == spec


@pytest.mark.parametrize(
    ("text", "fragments"),
    [
        ("[cluster]\nnode_cout = 7", ["cluster.node_cout = 7", "mean cluster.node_count?"]),
        ("node_count = 7", ["unknown key node_count", "mean cluster.node_count?"]),
        ("[cluster]\nduration_s = 7", ["mean duration_s (above the first table)?"]),
        ("[cluster]\nnode_count = 150\nf = 50", ["f = 50", "node_count = 150", "f <= 49"]),
        ("[cluster]\nnode_count = 2", ["node_count = 2", "integer >= 4 and <= 10000"]),
        ("[cluster]\nnode_count = true", ["node_count = true", "an integer"]),
        ("duration_s = nan", ["duration_s = nan", "a number >= 0.1"]),
        ("seed = 99999999999999999999999", ["seed = 9999", "an integer"]),
        ('[advisor]\nkind = "god"', ["advisor.kind = 'god'", 'mean "good"?', '"neutral"']),
        ('[[faults]]\nnodes = "4"', ["faults[0].nodes = '4'", "from 0 to 3"]),
        ("[[faults]]\nnodes = 1", ["faults[0].nodes = 1", "a quoted string"]),
        ("[[faults]]\nwindow_s = [1]", ["faults[0].window_s = [1]", "length 2"]),
        ('[faults]\nkind = "crash"', ["faults = ", "[[double-bracket]]"]),
        ("[cluster]\nnodes = 7", ["mean cluster.node_count?"]),
        ('[advisor]\ntarget = "a.py:A"', ["advisor.target = 'a.py:A'", 'kind = "python"']),
        ('[advisor]\nargv = ["./a"]', ["advisor.argv = ['./a']", 'kind = "command"']),
        ('[advisor]\nkind = "split"\nnodes = "0"', ["advisor.nodes = '0' has no effect"]),
        (
            '[advisor]\nkind = "command"\nargv = ["./a"]\n[[advisor.phases]]',
            ["advisor.phases = [{}] has no effect with kind = 'command'"],
        ),
        ("[[experiments]]", ["campaign file, for `gact campaign`"]),
        ("[guard]\ntimeout_envelope_ms = [100, 900]", ["excludes", "base_timeout_ms = 2000"]),
        ("\nseed =\u00a01", ["line 2", "seed =\\xa01"]),
        ("seed = = 1", ["invalid TOML", "line 1"]),
        ('name = "é"'.encode("latin-1"), ["offset 8", "expected UTF-8"]),
        pytest.param("a = " + "[" * 5000 + "]" * 5000, ["32 nesting levels"], id="nesting"),
        pytest.param(b"#" * (MAX_FILE_BYTES + 1), ["at most 16 MiB"], id="size"),
    ],
)
def test_error_names_the_file_key_value_and_allowed_values(load_text, text, fragments):
    with pytest.raises(InputError) as caught:
        load_text(text)
    for fragment in ["my experiment.toml", *fragments]:
        assert fragment in str(caught.value)


def test_overrides_replace_append_and_keep_strings(load_text):
    spec = load_text(
        SAMPLE,
        "name=2024",
        "cluster.node_count = 1_000",
        "faults[0].nodes=7",
        "faults.0.window_s.1=20",
        'faults.1={kind="pause", nodes="3"}',
        "byzantine.0.behavior=censor",
        "guard.level=off",
    )
    assert (spec.name, spec.cluster.node_count, spec.guard.level) == ("2024", 1000, "off")
    assert [(fault.kind, fault.nodes) for fault in spec.faults] == [("crash", "7"), ("pause", "3")]
    assert spec.faults[0].window_s == (10, 20)
    assert spec.byzantine[0].behavior == "censor"


@pytest.mark.parametrize(
    ("assignment", "message"),
    [
        ("seed", "expected KEY=VALUE"),
        ("faults.5.kind=pause", "expected an index from 0 to 1"),
        ("faults.kind=pause", "expected an index from 0 to 1"),
        ("load.rate=5", r"mean load\.rate_per_s"),
        ("seed=one", "seed = 'one': expected an integer"),
    ],
)
def test_invalid_override_is_rejected(load_text, assignment, message):
    with pytest.raises(InputError, match=message):
        load_text(SAMPLE, assignment)


def test_advisor_paths_start_at_the_experiment_file(load_text, tmp_path):
    spec = load_text('[advisor]\nkind = "python"\ntarget = "model.py:Model"')
    assert spec.advisor.directory == str(tmp_path.resolve())


def test_control_is_independent_of_the_advisor_but_not_of_the_faults(load_text):
    control = build_control_spec(load_text(SAMPLE))
    assert control.advisor.kind == "none"
    assert control == build_control_spec(load_text(SAMPLE, "advisor.kind=good", "guard.level=off"))
    assert control != build_control_spec(load_text(SAMPLE, "faults.0.nodes=1"))


def test_cluster_config_has_the_largest_f_and_the_regions(load_text):
    config = build_cluster_config(load_text(SAMPLE, "network.preset=wan"))
    assert (config.f, config.quorum) == (49, 100)
    assert [region for region, _ in config.locations[:6]] == [0, 1, 2, 3, 4, 0]


def test_file_with_an_external_advisor_can_be_swept_over_kinds(load_text):
    text = '[advisor]\nkind = "python"\ntarget = "a.py:A"'
    assert load_text(text, "advisor.kind=neutral").advisor.kind == "neutral"


@pytest.mark.parametrize(
    ("assignment", "kind"),
    [
        ("advisor.target=a.py:A", "python"),
        ('advisor={argv=["./a"]}', "command"),
        ("advisor.source=earlier", "recorded"),
    ],
)
def test_overridden_program_is_not_ignored_in_favor_of_the_kind_in_the_file(
    load_text, assignment, kind
):
    text = '[advisor]\nkind = "good"'
    with pytest.raises(InputError, match=f'expected advisor.kind = "{kind}" too'):
        load_text(text, assignment)
    assert load_text(text, assignment, f"advisor.kind={kind}").advisor.kind == kind


def test_target_of_a_python_advisor_can_be_overridden_alone(load_text):
    text = '[advisor]\nkind = "python"\ntarget = "a.py:A"'
    assert load_text(text, "advisor.target=b.py:B").advisor.target == "b.py:B"


@pytest.mark.parametrize(
    ("assignments", "expected"),
    [
        (
            ['={q={"0.5"=1, "a[0]"=2, "007"=3}, e={}}'],
            {"q": {"0.5": 1, "a[0]": 2, "007": 3}, "e": {}},
        ),
        (['.q."0.5"=1', ".q.'0.9'=2", ".q={}"], {"q": {"0.5": 1, "0.9": 2}}),
        ([".a=7", "={a=10}", ".a=13"], {"a": 13}),
        ([".a=[1, 2]", ".a.0=5", ".a=[3]"], {"a": [3]}),
        ([".a.0=5", ".a=[1]", ".a.1=2", ".a.2=3", ".a[1]=4"], {"a": [1, 4, 3]}),
    ],
)
def test_overrides_apply_in_order_and_keep_the_keys_of_options(load_text, assignments, expected):
    spec = load_text("", *(f"advisor.options{item}" for item in assignments))
    assert spec.advisor.options == expected


@pytest.mark.parametrize("previous", ["{}", "{leader_order=[1, 2]}"])
def test_override_selects_the_table_form_of_a_key(load_text, previous):
    assignments = f"advisor.phases=[{previous}]", 'advisor.phases.0={leader_order={pool="correct"}}'
    assert load_text(SAMPLE, *assignments).advisor.phases[0].leader_order.pool == "correct"


@pytest.mark.parametrize("template", ["{} = 1", "[{}]", "a = {{ b = 1, {} = 1 }}"])
def test_long_key_is_refused_before_it_is_parsed(load_text, monkeypatch, template):
    monkeypatch.setattr(tomllib, "loads", None)
    with pytest.raises(InputError, match="32 nesting levels"):
        load_text(template.format(".".join(["a", '"b"'] * 15_000)))


def test_override_key_must_be_a_string(tmp_path):
    (tmp_path / "empty.toml").touch()
    with pytest.raises(InputError, match="expected a string"):
        load_experiment(tmp_path / "empty.toml", {1: 2})


@pytest.mark.parametrize(
    "assignment",
    ["network.round_trip_one_way=true", "network.round_trip_unit=us", "load.rate_time_format=ms"],
)
@pytest.mark.parametrize("version", [1, 2])
def test_key_of_a_data_file_is_refused_without_effect(load_text, tmp_path, assignment, version):
    (tmp_path / "times.csv").write_text(",a,b\na,1,70\nb,70,1")
    (tmp_path / "rates.csv").write_text("time,rps\n0,1\n1,2")
    keys = 'network.round_trip_file = "times.csv"\nload.rate_file = "rates.csv"'
    stored = format_experiment(load_text(keys))
    edited = format_experiment(load_text(keys, assignment))
    assert load_text(edited) == load_text(keys, assignment) != load_text(stored)
    if version == 1:
        stored = re.sub(r"version=2;keys=\w+", "version=1", stored)
        assert load_text(stored).network.resolve_settings().round_trip_ms[0][1] == 70
    else:
        with pytest.raises(InputError, match="has no effect"):
            load_text(re.sub(r"(?m)^\w+(_way|_unit|_format) = .*", "", edited))
    for text in (stored, ""):
        with pytest.raises(InputError, match="has no effect"):
            load_text(text, assignment)


def test_regions_of_a_preset_are_not_moved_to_other_rows(load_text):
    text = 'network = { preset = "wan", regions = ["us-east", "us-west", "%s", "%s", "lima"] }'
    assert load_text(text % ("europe", "tokyo"))
    with pytest.raises(InputError, match="'asia' in the row of 'europe'"):
        load_text(text % ("asia", "europe"))


def test_embedded_data_does_not_count_toward_the_size_limit(load_text, tmp_path, monkeypatch):
    (tmp_path / "rates.csv").write_text("".join(f"{time},{time**2}\n" for time in range(999)))
    spec = load_text('load.rate_file = "rates.csv"')
    monkeypatch.setattr("gact.spec.loading.MAX_FILE_BYTES", 100)
    assert load_text(format_experiment(spec)) == spec


def test_each_scenario_of_the_night_loads_alone():
    paths = list((Path(__file__).parents[2] / "examples/night").glob("*.toml"))
    assert len(list(map(load_experiment, paths))) == 10
