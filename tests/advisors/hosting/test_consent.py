"""An advisor that someone else's result names leaves the sandbox only with consent."""

import re
import shutil
import tomllib
from contextlib import nullcontext

import pytest
import tomli_w
from msgspec.structs import replace
from typer.testing import CliRunner

import gact
from gact.advisors.hosting.copies import AdvisorCopier
from gact.cli.cluster import _build_spec
from gact.cli.main import app
from gact.errors import InputError
from gact.experiment.output import write_spec_file
from gact.spec.advisor_consent import require_cluster_consent
from gact.spec.plugins.consent import CONSENT_VARIABLE
from gact.standing.directory import read_settings
from gact.transport.membership import ClusterDirectory
from tests.advisors.builders import create_command, create_spec, read_status, write_files
from tests.campaign.support import run_gact
from tests.runtime.launcher.processes import wait_until


@pytest.fixture(autouse=True)
def isolate_consent(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv(CONSENT_VARIABLE, "")


def create_result(tmp_path, **keys):
    write_files(tmp_path, {"advisor/model.py": "", "result/verdict.json": ""})
    spec = create_spec(tmp_path / "advisor", kind="python", target="model.py:Model", **keys)
    advisor = AdvisorCopier().copy_files(spec.advisor, tmp_path / "result")
    write_spec_file(tmp_path / "result", replace(spec, advisor=advisor))
    return tmp_path / "result/experiment.toml"


def edit_advisor(path, **keys):
    table = tomllib.loads(path.read_text())
    table["advisor"] |= keys
    path.write_text(tomli_w.dumps(table))


@pytest.mark.parametrize("keys", [{"sandbox": False}, {"allow_network": True}, {"gpu_count": 1}])
def test_unconfined_advisor_needs_consent_unless_it_is_the_users_own(tmp_path, monkeypatch, keys):
    create_result(tmp_path, options={"b": [1, 2.5], "a": {"c": "d"}}, **keys)
    path = shutil.move(tmp_path / "result", tmp_path / "moved") / "experiment.toml"
    assert gact.load_experiment(path, {"seed": 2, "advisor.options.b": 3}).seed == 2
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another-user"))
    with pytest.raises(InputError, match=f"advisor.{next(iter(keys))}") as error:
        gact.load_experiment(path, {"seed": 2})
    assert gact.load_experiment(path, {"advisor.kind": "good"})
    confinement = {"advisor.sandbox": True, "advisor.allow_network": False, "advisor.gpu_count": 0}
    assert gact.load_experiment(path, confinement)
    monkeypatch.setenv(CONSENT_VARIABLE, re.findall(r"=(\w{64})", str(error.value))[0])
    assert gact.load_experiment(path, {"seed": 2})


@pytest.mark.parametrize(
    "keys",
    [{"directory": "."}, {"python": "./python"}, {"kind": "command", "argv": ["./advisor"]}],
)
def test_consent_covers_no_other_program(tmp_path, keys):
    path = create_result(tmp_path, sandbox=False)
    edit_advisor(path, **keys)
    with pytest.raises(InputError, match=CONSENT_VARIABLE):
        gact.load_experiment(path)


def test_only_the_user_may_disable_the_sandbox(tmp_path):
    path = create_result(tmp_path)
    assert not gact.load_experiment(path, {"advisor.sandbox": False}).advisor.sandbox
    entry = '[[experiments]]\nfile = "{}experiment.toml"\n'
    sweep = "sweep = { advisor.sandbox = [false] }"
    write_files(
        tmp_path,
        {"own.toml": entry.format("result/") + sweep, "result/c.toml": entry.format("") + sweep},
    )
    assert gact.load_campaign(tmp_path / "own.toml").experiments[0].spec
    assert CONSENT_VARIABLE in gact.load_campaign(tmp_path / "result/c.toml").experiments[0].error
    text = path.read_text()
    path.write_text(f'"advisor.sandbox" = false\n{text}')
    with pytest.raises(InputError):
        gact.load_experiment(path, {"seed": 2})
    path.write_text(text)
    edit_advisor(path, sandbox=False)
    assert CONSENT_VARIABLE in gact.load_campaign(tmp_path / "own.toml").experiments[0].error


@pytest.fixture
def foreign_cluster(tmp_path, monkeypatch):
    """Yield the option that names it. Its advisor creates the file `started`."""
    source = f"open({str(tmp_path / 'started')!r}, 'w'); report_ready(); sys.stdin.read()"
    advisor = create_command(source, is_ready=False) | {"sandbox": False}
    advisor["options"] = {"limit": float("inf")}
    write_files(tmp_path, {"advisor/spec.toml": tomli_w.dumps({"advisor": advisor})})
    option = f"--directory={tmp_path / 'cluster'}"
    run_gact("cluster", "create", option, "--nodes=4", "--spec", tmp_path / "advisor/spec.toml")
    (tmp_path / "started").unlink()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another-user"))
    yield option
    run_gact("cluster", "down", option)


@pytest.mark.live
def test_foreign_cluster_runs_without_its_advisor_until_consent(
    tmp_path, monkeypatch, foreign_cluster
):
    warnings = run_gact("cluster", "up", foreign_cluster, "--first-start").stderr
    assert not (tmp_path / "started").exists()
    for digest in (re.findall(rf"{CONSENT_VARIABLE}=(\w+)", warnings)[0], ""):
        monkeypatch.setenv(CONSENT_VARIABLE, digest)
        run_gact("cluster", "up", foreign_cluster, "--no-wait")
        wait_until((tmp_path / "started").exists)
        run_gact("cluster", "down", foreign_cluster)
        (tmp_path / "started").unlink()


@pytest.mark.live
def test_creator_of_a_cluster_needs_no_consent(tmp_path, monkeypatch, foreign_cluster):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    run_gact("cluster", "up", foreign_cluster, "--first-start")
    assert (tmp_path / "started").exists()


@pytest.mark.live
def test_override_is_no_consent_to_the_advisor_of_a_cluster(tmp_path, foreign_cluster):
    result = CliRunner().invoke(
        app, ["cluster", "up", foreign_cluster, "--first-start", "--set=advisor.seed=2"]
    )
    assert CONSENT_VARIABLE in str(result.exception) and not (tmp_path / "started").exists()


@pytest.mark.live
@pytest.mark.parametrize("is_creator", [True, False])
def test_disabling_the_advisor_of_a_cluster_neither_revokes_nor_grants_consent(
    tmp_path, monkeypatch, foreign_cluster, is_creator
):
    if is_creator:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    run_gact("cluster", "up", foreign_cluster, "--first-start", "--advisor=none", "--no-wait")
    run_gact("cluster", "down", foreign_cluster)
    arguments = ["cluster", "up", foreign_cluster, "--advisor=command", "--no-wait"]
    result = CliRunner().invoke(app, arguments)
    assert (CONSENT_VARIABLE not in str(result.exception)) == is_creator
    assert (result.exit_code == 0) == (tmp_path / "started").exists() == is_creator


@pytest.mark.parametrize("source", ["command line", "lab/spec.toml", "result/experiment.toml"])
def test_new_clusters_disabled_advisor_has_consent_unless_a_result_names_it(tmp_path, source):
    text = '[advisor]\nkind = "none"\nsandbox = false'
    files = {"lab/spec.toml": text, "result/experiment.toml": text, "result/verdict.json": ""}
    write_files(tmp_path, files)
    option = f"--spec={tmp_path / source}" if source in files else "--set=advisor.sandbox=false"
    run_gact("cluster", "create", f"--directory={tmp_path / 'cluster'}", "--nodes=4", option)
    stored = read_settings(ClusterDirectory(tmp_path / "cluster")).spec.advisor
    enabled = replace(stored, kind="python", target="model.py:Model")
    is_foreign = source.startswith("result")
    with pytest.raises(InputError, match=CONSENT_VARIABLE) if is_foreign else nullcontext():
        require_cluster_consent(enabled, stored, tmp_path / "cluster")


@pytest.mark.parametrize("source", ["file", "command line", "override"])
def test_disabled_advisor_keeps_the_directory_of_its_program(tmp_path, monkeypatch, source):
    text = '[advisor]\nkind = "none"\ntarget = "model.py:Model"'
    write_files(tmp_path, {"lab/spec.toml": text, "lab/model.py": "", "other/model.py": ""})
    assignments = ["advisor.kind=none", "advisor.target=model.py:Model"]
    monkeypatch.chdir(tmp_path / ("other" if source == "file" else "lab"))
    cluster_path = tmp_path / "cluster"
    if source == "file":
        stored = _build_spec(cluster_path, None, 4, None, tmp_path / "lab/spec.toml", None)
    else:
        previous = create_spec(tmp_path) if source == "override" else None
        stored = _build_spec(cluster_path, previous, None, None, None, assignments)
    monkeypatch.chdir(tmp_path / "other")
    assert _build_spec(cluster_path, stored, None, None, None, None) == stored
    enabled = _build_spec(cluster_path, stored, None, "python", None, None)
    assert enabled.advisor.directory == str(tmp_path.resolve() / "lab")


def test_relative_directory_of_a_disabled_advisor_is_resolved_at_once(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    stored = create_spec(tmp_path, kind="none", target="model.py:Model")
    spec = _build_spec(tmp_path / "cluster", stored, None, None, None, ["advisor.directory=models"])
    assert spec.advisor.directory == str(tmp_path.resolve() / "models")


@pytest.mark.live
def test_own_advisor_starts_without_a_writable_state_directory(tmp_path, foreign_cluster):
    shutil.rmtree(tmp_path / "cluster")
    (tmp_path / "another-user").touch()
    run_gact(
        "cluster", "up", foreign_cluster, "--nodes=4", "--spec", tmp_path / "advisor/spec.toml"
    )
    assert read_status(tmp_path / "cluster")["state"] != "not_started"
