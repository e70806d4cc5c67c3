"""A stored cluster embeds its plug-ins. Never regenerate the fixture.

3562ee88 ran `store_cluster.py` with a rule and a baseline that are whole copies of its modules
`builtin_rules` and `baseline`, with a default for each field.
"""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from gact.spec.plugins.consent import CONSENT_VARIABLE
from gact.standing.directory import read_settings, write_settings
from gact.standing.reconfiguration import update_network_constants
from gact.transport.membership import ClusterDirectory
from tests.compatibility.test_clusters import load_values
from tests.plugins.test_plugins import build_spec, list_rows
from tests.support.standing import (
    assign_free_ports,
    read_values,
    run_command,
    stop_on_exit,
)

SUBCLASS = """
from gact.guard.baseline import BuiltinBaseline
from gact.guard.window import WindowLimits

class Subclass(BuiltinBaseline, frozen=True):
    timeouts_ms: tuple[int, ...] = (1500, 3000)
    window: WindowLimits = WindowLimits(8 << 20, 48, 40, 500, 125)

    def get_parameters(self, state, default):
        return {"timeout_ms": 3000 if state.is_first_round else 1500}
"""


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")
    archive_path = Path(__file__).with_name("fixtures") / "cluster-plugins-3562ee88.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path)
    with ExitStack() as stack:
        assign_free_ports(tmp_path / "cluster", stack)
        yield stack.enter_context(stop_on_exit(tmp_path / "cluster"))


def trust_plugins(directory, monkeypatch):
    plugins = read_settings(ClusterDirectory(directory)).spec.plugins
    monkeypatch.setenv(CONSENT_VARIABLE, plugins.compute_digest())


def read_files(directory):
    paths = [path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lock"]
    return {path: path.read_bytes() for path in paths}


@pytest.mark.live
@pytest.mark.parametrize("is_converted", [False, True])
def test_cluster_starts_with_copies_of_the_earlier_built_in_classes(
    directory, monkeypatch, is_converted
):
    if is_converted:  # as by an `up` of 1d686f08, in which each node then failed
        settings = read_settings(cluster := ClusterDirectory(directory))
        update_network_constants(cluster, settings.spec)
        write_settings(directory, settings)
    trust_plugins(directory, monkeypatch)
    run_command(directory, "cluster", "up")
    values = load_values(directory)
    assert read_values(directory, values) == values


@pytest.mark.parametrize("arguments", [["cluster", "up"], ["node", "--id=0"]])
@pytest.mark.parametrize(
    ("name", "missing_name"),
    [("import VIEW_ROUND_COUNT", "import MISSING_NAME"), ("facts.trigger", "facts.MISSING_NAME")],
)
def test_failing_plugin_leaves_the_stored_cluster_unchanged(
    directory, monkeypatch, arguments, name, missing_name
):
    path = directory / "standing.json"
    path.write_text(path.read_text().replace(name, missing_name))
    trust_plugins(directory, monkeypatch)
    expected_files = read_files(directory)
    message = run_command(directory, *arguments, expected_status=2)
    assert "MISSING_NAME" in message and "Nothing was changed" in message
    assert read_files(directory) == expected_files


def test_subclass_reads_the_earlier_state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")
    spec = build_spec(tmp_path, SUBCLASS, {"baseline": "lab.py:Subclass"})
    assert {row.baseline_timeout_ms for row in list_rows(spec, tmp_path / "run")} == {1500, 3000}
