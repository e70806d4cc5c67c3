import os
import shutil
import subprocess
from importlib import metadata

from msgspec.structs import replace

from gact.evidence import source
from gact.evidence.manifest import PACKAGE_DIRECTORY, get_versions
from tests.campaign.support import run_gact, write_campaign


def test_exit_status_4_prints_a_command_that_replays_with_the_stored_source(tmp_path):
    package = shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "other-code/gact")
    with (package / "runtime/sim/experiment.py").open("a") as file:
        file.write(
            "import msgspec\n"
            "def Simulation(spec, *arguments, original=Simulation):\n"
            "    cluster = msgspec.structs.replace(spec.cluster, min_round_interval_ms=410)\n"
            "    return original(msgspec.structs.replace(spec, cluster=cluster), *arguments)\n"
        )
    path, output = write_campaign(tmp_path), tmp_path / "night's $results"
    run_gact("campaign", path, "-o", output, env=os.environ | {"PYTHONPATH": str(package.parent)})
    shutil.rmtree(package)
    (requirements,) = output.rglob("requirements.txt")
    for name in ("numpy", "markupsafe"):
        assert f"{name}=={metadata.version(name)}" in requirements.read_text().splitlines()

    message = run_gact("replay", output / "experiments/0000-base-good", exit_status=4).stderr
    replay = subprocess.run(
        message.splitlines()[-1],
        shell=True,
        env=os.environ | {"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
    )
    assert (replay.returncode, replay.stdout.count("identical")) == (0, 2), replay.stderr


def test_command_creates_an_environment_for_another_interpreter(tmp_path, monkeypatch):
    recorded = replace(get_versions(), python="3.99.1")
    with monkeypatch.context() as patch:
        patch.setattr(source, "get_versions", lambda: recorded)
        source.store_source(tmp_path)
    command = source.describe_recorded_command("replay", tmp_path, recorded)
    assert "python3.99 -m venv" in command
    assert f"-r {next(tmp_path.rglob('requirements.txt'))}" in command
