"""A resumption must not mix the results of two values of a variable in `advisor.environment`."""

import json
import shutil

import pytest

import gact
from gact.errors import InputError
from gact.experiment.variables import RISK_VARIABLE
from tests.campaign.support import read_files, write_campaign

MODEL = """
import os, gact

LIMIT = int(os.environ["MAX_TOKENS"])

class Model(gact.Advisor):
    def advise(self, observation):
        return {"batch_limit": LIMIT % 10_000}
"""
EXPERIMENT = """
duration_s = 3
load.rate_per_s = 100
[advisor]
kind = "python"
target = "model.py:Model"
environment = ["MAX_TOKENS", "MODE", "HF_TOKEN", "TMPDIR"]
"""
VALUE = "918273645546372000"


@pytest.fixture(autouse=True)
def path(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("MAX_TOKENS", VALUE)
    monkeypatch.delenv("MODE", raising=False)
    (tmp_path / "lab").mkdir()
    path = write_campaign(tmp_path / "lab", 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    path.with_name("base.toml").write_text(EXPERIMENT)
    path.with_name("model.py").write_text(MODEL)
    return path


def run_campaign(path, output, control=True):
    return gact.run_campaign(gact.load_campaign(path, control=control), output, 1).finished_count


def run_experiment(path, output, control=True):
    spec = gact.load_experiment(path.with_name("base.toml"))
    return gact.run_experiment(spec, output, "sim", control)


@pytest.mark.parametrize("run", [run_campaign, run_experiment])
def test_changed_setting_is_refused_but_a_rotated_token_is_not(path, tmp_path, monkeypatch, run):
    run(path, output := tmp_path / "output", control=False)
    files = read_files(output)
    for name in ("MAX_TOKENS", "MODE"):
        with monkeypatch.context() as patch, pytest.raises(InputError, match=f"of {name} in"):
            patch.setenv(name, "3000")
            run(path, output)
    assert read_files(output) == files
    monkeypatch.setenv("HF_TOKEN", "rotated")
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setenv("MODE", "verbose")
    monkeypatch.setenv("GACT_IGNORE_VARIABLES", "OTHER,MODE")
    assert run(path, output)


def test_value_can_change_unless_an_advised_run_used_it(path, tmp_path, monkeypatch):
    monkeypatch.setenv("MAX_TOKENS", "invalid")
    output = tmp_path / "output"
    assert not run_campaign(path, output)
    monkeypatch.setenv("MAX_TOKENS", "2000")
    assert run_campaign(path, output)
    shutil.copytree(output / "experiments/0000-base/advised", output / "replicates/0000-base-1")
    shutil.rmtree(output / "experiments")
    monkeypatch.setenv("MAX_TOKENS", "3000")
    with pytest.raises(InputError, match="MAX_TOKENS"):
        run_campaign(path, output)
    shutil.rmtree(output / "replicates")
    assert run_campaign(path, output)


def test_value_cannot_be_verified_without_the_private_key(path, tmp_path, monkeypatch, caplog):
    digests = set()
    for output in (tmp_path / "first", tmp_path / "second"):
        run_experiment(path, output, control=False)
        (table,) = json.loads((output / "advisor-variables.json").read_text())["digests"].values()
        assert list(table) == ["MAX_TOKENS", "MODE"]
        digests.update(table.values())
    (key_path,) = tmp_path.glob("state/gact/variable-keys/*")
    assert len(digests) == 4 and key_path.stat().st_mode & 0o077 == 0
    assert not any(VALUE.encode() in content for content in read_files(tmp_path).values())
    monkeypatch.setenv("XDG_STATE_HOME", str(path))  # a file, so no key can be stored
    monkeypatch.setenv("MAX_TOKENS", "3000")
    with pytest.raises(InputError, match=f"cannot be verified.*{RISK_VARIABLE}=1"):
        run_experiment(path, output)
    monkeypatch.setenv(RISK_VARIABLE, "1")
    assert run_experiment(path, output)
    assert "MAX_TOKENS,MODE in advisor.environment cannot be verified" in caplog.text


def interrupt_run(run, path, output, monkeypatch, **variables):
    """Stop `run` after it has recorded the variables, and before it stores a run."""
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        for name, value in variables.items():
            patch.setenv(name, value)
        for module in ("campaign", "experiment"):
            patch.setattr(f"gact.{module}.runner.store_source", lambda *_: 1 / 0)
        run(path, output)


@pytest.mark.parametrize("run", [run_campaign, run_experiment])
def test_original_value_resumes_after_a_failure_on_another_host(
    path, tmp_path, monkeypatch, caplog, run
):
    run(path, output := tmp_path / "output", control=False)
    monkeypatch.setenv(RISK_VARIABLE, "1")
    with monkeypatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
        interrupt_run(run, path, output, monkeypatch, MAX_TOKENS="3000")
        caplog.clear()
        interrupt_run(run, path, output, monkeypatch, MAX_TOKENS="3000")
        assert "MAX_TOKENS,MODE in advisor.environment cannot be verified" in caplog.text
        interrupt_run(run, path, output, monkeypatch)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="of MAX_TOKENS in"):
        patch.setenv("MAX_TOKENS", "3000")
        run(path, output)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
    assert run(path, output)


@pytest.mark.parametrize("run", [run_campaign, run_experiment])
def test_ignored_value_does_not_replace_the_original(path, tmp_path, monkeypatch, run):
    run(path, output := tmp_path / "output", control=False)
    interrupt_run(run, path, output, monkeypatch, MODE="verbose", GACT_IGNORE_VARIABLES="MODE")
    assert run(path, output)


@pytest.mark.parametrize("run", [run_campaign, run_experiment])
def test_value_that_no_run_used_is_discarded_for_every_key(
    path, tmp_path, monkeypatch, caplog, run
):
    interrupt_run(run, path, output := tmp_path / "output", monkeypatch, MAX_TOKENS="3000")
    with monkeypatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "other-state"))
        run(path, output, control=False)
    monkeypatch.setenv(RISK_VARIABLE, "1")
    assert run(path, output)
    assert "MAX_TOKENS,MODE in advisor.environment cannot be verified" in caplog.text
