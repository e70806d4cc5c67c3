"""`up --set` and `up --spec` with an advisor's files outside the cluster's copy."""

import pytest

from gact.advisors.hosting.copies import get_copy_root
from gact.errors import InputError, RunError
from gact.spec.loading import build_experiment, override_stored_experiment
from gact.standing import directory
from gact.standing.advisor import prepare_advisor
from gact.standing.creation import create_standing_cluster

SOURCE = "import gact\nclass A(gact.Advisor):\n    def advise(self, observation): return {}\n"
COMMAND_SOURCE = """#!/bin/sh\necho '{"ready": true}'\nwhile read line; do :; done\n"""


def change_advisor(cluster, overrides):
    stored = directory.read_settings(cluster).spec
    changed = override_stored_experiment(stored, overrides, "command line")
    return prepare_advisor(cluster, changed).advisor


def test_target_outside_the_copy_is_refused_with_a_remedy_that_works(tmp_path):
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / f"{name}.py").write_text(SOURCE)
    table = {"advisor": {"kind": "python", "target": "first.py:A", "sandbox": False}}
    spec = build_experiment(table, base_directory=tmp_path / "first")
    cluster = create_standing_cluster(tmp_path / "cluster", spec)
    overrides = {"advisor.target": "second.py:A"}
    with pytest.raises(InputError, match=r"does not contain 'second\.py'; set advisor\.directory"):
        change_advisor(cluster, overrides)
    advisor = change_advisor(cluster, overrides | {"advisor.directory": str(tmp_path / "second")})
    assert list(get_copy_root(advisor).rglob("second.py"))


@pytest.fixture
def command_cluster(tmp_path):
    (tmp_path / "first.sh").write_text(COMMAND_SOURCE)
    table = {"advisor": {"kind": "command", "argv": ["sh", "first.sh"], "sandbox": False}}
    spec = build_experiment(table, base_directory=tmp_path)
    return create_standing_cluster(tmp_path / "cluster", spec)


@pytest.mark.parametrize("argv", [["sh", "second.sh"], ["env", "sh", "second.sh"], ["./second"]])
def test_script_outside_the_copy_is_refused_with_a_remedy(tmp_path, command_cluster, argv):
    (tmp_path / argv[-1]).write_text(COMMAND_SOURCE)
    (tmp_path / argv[-1]).chmod(0o755)
    overrides = {"advisor.argv": argv}
    with pytest.raises(InputError, match=f"does not contain '{argv[-1]}'; set advisor.directory"):
        change_advisor(command_cluster, overrides)
    advisor = change_advisor(command_cluster, overrides | {"advisor.directory": str(tmp_path)})
    assert list(get_copy_root(advisor).rglob("second*"))


def test_argument_with_a_script_suffix_need_not_exist(command_cluster):
    argv = ["sh", "first.sh", "output.py"]
    assert change_advisor(command_cluster, {"advisor.argv": argv}).argv == tuple(argv)


def test_other_trial_failure_keeps_its_error(command_cluster):
    with pytest.raises(RunError):
        change_advisor(command_cluster, {"advisor.argv": ["sh", "-c", "exit 1 # second.sh"]})


def test_specification_of_the_stored_advisor_needs_no_trial(tmp_path, monkeypatch):
    (tmp_path / "first.sh").write_text(f'[ "$SERVICE" = up ] || exit 1\n{COMMAND_SOURCE}')
    advisor = {"kind": "command", "argv": ["sh", "first.sh"], "sandbox": False}
    advisor |= {"environment": ["SERVICE"]}
    spec = build_experiment({"advisor": advisor}, base_directory=tmp_path)
    monkeypatch.setenv("SERVICE", "up")
    cluster = create_standing_cluster(tmp_path / "cluster", spec)
    monkeypatch.setenv("SERVICE", "down")
    assert prepare_advisor(cluster, spec) == directory.read_settings(cluster).spec

    table = {"advisor": advisor | {"argv": ["sh", "first.sh", "--verbose"]}}
    with pytest.raises(RunError):
        prepare_advisor(cluster, build_experiment(table, base_directory=tmp_path))
    (tmp_path / "first.sh").write_text("exit 2")
    with pytest.raises(RunError):
        prepare_advisor(cluster, spec)


def test_remedy_follows_the_commands_own_error(command_cluster):
    argv = ["sh", "-c", "echo invalid option >&2; exit 1", "output.py"]
    with pytest.raises(InputError, match="invalid option"):
        change_advisor(command_cluster, {"advisor.argv": argv})
