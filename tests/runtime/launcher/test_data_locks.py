"""The data of a killed run is deleted, and that of other clusters is not."""

import signal
from contextlib import ExitStack, closing, suppress

import psutil
import pytest

from gact.runtime.launcher.data_locks import lock_data_directory
from gact.runtime.launcher.experiment import run_live
from gact.runtime.launcher.process_locks import find_process
from gact.runtime.launcher.ray_agent import RayAgent, generate_directory_name
from tests.campaign.support import GACT
from tests.runtime.launcher.processes import has_exited, wait_until
from tests.runtime.launcher.runs import build_fast_spec

pytestmark = pytest.mark.live


def start_run(directory):
    (directory / "spec.toml").write_text('load.rate_per_s = 100\nlive.data_directory = "data"')
    command = [*GACT, "run", "spec.toml", "--output", "run", "--no-control"]
    return psutil.Popen(["env", "--default-signal=HUP", *command], cwd=directory)


def wait_for_nodes(directory):
    wait_until(lambda: find_process(directory / "run/advised/cluster", "node 3"), 240)
    assert list(directory.glob("data/*/3/*"))


@pytest.mark.parametrize(("signal_number", "exit_status"), [("SIGHUP", 130), ("SIGKILL", -9)])
def test_data_is_deleted_after_a_signal_to_the_runner(tmp_path, signal_number, exit_status):
    with start_run(tmp_path) as runner:
        try:
            wait_for_nodes(tmp_path)
        finally:
            runner.send_signal(signal.Signals[signal_number])
    assert runner.returncode == exit_status
    wait_until(lambda: not list(tmp_path.glob("data/*")))


def test_next_run_deletes_only_the_data_of_runs_that_were_killed(tmp_path):
    with start_run(tmp_path) as runner:
        try:
            wait_for_nodes(tmp_path)
        finally:
            processes = [runner, *runner.children(recursive=True)]
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.send_signal(signal_number)
    wait_until(lambda: all(map(has_exited, processes)))
    assert list(tmp_path.glob("data/*"))
    standing, running = (tmp_path / f"data/gact-{digit * 16}" for digit in "01")
    standing.mkdir()
    with ExitStack() as stack:
        lock_data_directory(running, stack)
        spec = build_fast_spec(1, live={"data_directory": str(tmp_path / "data")})
        run_live(spec, tmp_path / "next")
    assert set(tmp_path.glob("data/*")) == {standing, running}


def test_ray_agent_deletes_only_what_killed_runs_of_its_own_cluster_left(tmp_path):
    abandoned, foreign, current = (generate_directory_name(head, "host") for head in "aba")
    for name in (abandoned, foreign):
        (tmp_path / name).mkdir()
        (tmp_path / name / "run.lock").touch()
    spec = build_fast_spec(1, live={"data_directory": str(tmp_path)})
    with closing(RayAgent(spec, current, "127.0.0.1", range(4))) as agent:
        agent.reserve_endpoints()
        assert {path.name for path in tmp_path.iterdir()} == {foreign, current}
