"""The position in the views at which a stratum's forks meet the faults."""

import pytest

from gact.evidence.forks import read_forks
from gact.faults.episodes import get_cycle_duration_s, list_episodes
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec


@pytest.mark.parametrize("has_earlier_fault", [False, True])
def test_later_forks_fix_the_position_only_of_an_episodes_first_fault(tmp_path, has_earlier_fault):
    """A fixed position can hide the control's usual loss from the earlier fault."""
    faults = [{"kind": "crash", "nodes": "3", "window_s": [9, 12]}]
    faults += [{"kind": "pause", "nodes": "leader", "window_s": [6, 7]}] * has_earlier_fault
    tables = {"duration_s": 26, "load": {"rate_per_s": 20, "session_count": 2}, "faults": faults}
    spec = build_control_spec(build_experiment(tables))
    forks = [ForksSpec(start_s=list_episodes(spec)[0].start_s, has_faulty_leader=True, count=6)]
    run_sim(spec, tmp_path, None, forks)
    cycle_s = get_cycle_duration_s(spec)
    screened_s, *later_s = (record.delay_us / 1e6 for record, _ in read_forks(tmp_path))
    distances_s = [abs((x - screened_s + cycle_s / 2) % cycle_s - cycle_s / 2) for x in later_s]
    assert (max(distances_s) > cycle_s / 8) == has_earlier_fault
