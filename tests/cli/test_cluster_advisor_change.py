"""`up --set advisor.target=...` with a file that the cluster has not copied."""

import pytest

from gact.advisors.hosting.copies import get_copy_root
from gact.errors import InputError
from gact.runtime.launcher.standing import directory
from gact.spec.loading import build_experiment, override_stored_experiment

SOURCE = "import gact\nclass A(gact.Advisor):\n    def advise(self, observation): return {}\n"


def test_target_outside_the_copy_is_refused_with_a_remedy_that_works(tmp_path):
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / f"{name}.py").write_text(SOURCE)
    table = {"advisor": {"kind": "python", "target": "first.py:A", "sandbox": False}}
    spec = build_experiment(table, base_directory=tmp_path / "first")
    cluster = directory.create_standing_cluster(tmp_path / "cluster", spec)

    def change_advisor(overrides):
        stored = directory.read_settings(cluster).spec
        changed = override_stored_experiment(stored, overrides, "command line")
        return directory.prepare_advisor(cluster, changed).advisor

    overrides = {"advisor.target": "second.py:A"}
    with pytest.raises(InputError, match=r"does not contain 'second\.py'; set advisor\.directory"):
        change_advisor(overrides)
    advisor = change_advisor(overrides | {"advisor.directory": str(tmp_path / "second")})
    assert list(get_copy_root(advisor).rglob("second.py"))
