"""Rebuilds a pair of forks as whole runs, which an explanation can read from time zero."""

from pathlib import Path

from msgspec.structs import replace

from gact.evidence.forks import ForkId
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY
from gact.evidence.manifest import read_manifest, write_manifest
from gact.faults.fork_times import EpisodeIndex
from gact.runtime.drain import get_stop_time_us
from gact.runtime.sim.draws import redraw_simulation
from gact.runtime.sim.experiment import SimRun
from gact.runtime.sim.replay import replay_answers
from gact.runtime.sim.simulation import STEP_US
from gact.verdict.partners import find_partner_ids
from gact.verdict.summary import load_summary


def rebuild_fork_pair(pair_directory: Path, fork_id: ForkId, output_directory: Path) -> Path:
    """Return `output_directory`, with both arms. The hints are the recorded ones."""
    arms = ADVISED_DIRECTORY, CONTROL_DIRECTORY
    advised, control = (load_summary(pair_directory / arm) for arm in arms)
    partner_id = find_partner_ids((advised, control), [fork_id])[fork_id]
    for arm, own_id in zip(arms, (fork_id, partner_id), strict=True):
        _rebuild_fork(pair_directory / arm, own_id, output_directory / arm)
    return output_directory


def _rebuild_fork(run_directory: Path, fork_id: ForkId, output_directory: Path) -> None:
    spec = read_manifest(run_directory).spec
    episode = EpisodeIndex(spec)[fork_id.start_s]
    advisor = replace(spec.advisor, kind="silent") if spec.advisor.is_external else spec.advisor
    with SimRun(replace(spec, advisor=advisor), output_directory) as run:
        simulation = run.simulation
        replay_answers(simulation, spec, run_directory)
        simulation.run_until(max(1_000_000 * episode.fork_time_s, STEP_US))
        replay_answers(simulation, spec, fork_id.get_directory(run_directory))
        record = redraw_simulation(simulation, spec, episode, fork_id)
        deadline_us = 1_000_000 * episode.deadline_s + record.delay_us
        end_us = read_manifest(fork_id.get_directory(run_directory)).end_us
        simulation.run_until(max(end_us, min(deadline_us, get_stop_time_us(spec))))
        manifest = run.finish_run()
    write_manifest(output_directory, record.complete_manifest(replace(manifest, spec=spec)))
