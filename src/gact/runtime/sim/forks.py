"""Runs the forks of a simulation, one at a time, each in a child process.

A fork changes the leader order, which the nodes' caches depend on. A child process leaves the
parent's caches, and so the run itself, exactly as they are without forks.
"""

import os
import signal
import traceback
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import cached_property, partial
from pathlib import Path
from resource import struct_rusage

from gact.advisors.hosting.sim import SimAdvisor
from gact.errors import InputError, RunError
from gact.evidence.forks import ForkId
from gact.evidence.manifest import Manifest, write_manifest
from gact.evidence.protocol import ProtocolConstants
from gact.faults.episodes import Episode, list_episodes
from gact.runtime.protocol import describe_protocol
from gact.runtime.sim.draws import compute_fork_seed, reseed_advisor, run_fork_episode
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec
from gact.spec.simulator import ForksSpec
from gact.trace.archive import ArchiveRecorder

# An advisor's part of a fork. The parent enters it, and the child calls its value first.
Branch = AbstractContextManager[Callable[[], None] | None]


def iterate_fork_ids(forks: Iterable[ForksSpec]) -> Iterator[ForkId]:
    for item in forks:
        for index in range(item.count):
            yield ForkId(item.start_s, item.has_faulty_leader, index, item.advisor_draw)


def branch_advisor(spec: ExperimentSpec, advisor: SimAdvisor | None, fork_id: ForkId) -> Branch:
    """Continue the run's own advisor in a fork, with other random numbers."""
    if advisor is None:
        return nullcontext()
    source, seed = advisor.source, compute_fork_seed(spec, fork_id)

    def reseed_source() -> None:
        source.compute_answer = reseed_advisor(source.compute_answer, seed)

    return source.open_branch(seed) if spec.advisor.is_external else nullcontext(reseed_source)


class ForkRunner:
    def __init__(
        self,
        simulation: Simulation,
        spec: ExperimentSpec,
        run_directory: Path,
        open_branch: Callable[[ForkId], Branch],
    ) -> None:
        self.cpu_s = 0.0  # of the child processes
        self._simulation = simulation
        self._spec = spec
        self._run_directory = run_directory
        self._open_branch = open_branch

    def run_with_forks(
        self, fork_ids: Iterable[ForkId], report_progress: Callable[[float], None] | None
    ) -> None:
        """Run the simulation to its end. A fork starts after the step that reaches its time."""
        fork_ids = sorted(set(fork_ids))
        if unknown := [item.start_s for item in fork_ids if item.start_s not in self._episodes]:
            raise InputError(
                f"simulator.forks has start_s = {unknown[0]}; expected the start of an episode: "
                f"{', '.join(map(str, self._episodes)) or 'the experiment has none'}"
            )
        pending = deque(sorted((self._episodes[x.start_s].fork_time_s, x) for x in fork_ids))

        def handle_step(fraction: float) -> None:
            while pending and 1_000_000 * pending[0][0] <= self._simulation.now_us:
                (_, fork_id), protocol = pending.popleft(), self._protocol
                with self._open_branch(fork_id) as prepare:
                    usage = _call_in_child(partial(self._run_fork, fork_id, protocol, prepare))
                self.cpu_s += usage.ru_utime + usage.ru_stime
            if report_progress is not None:
                report_progress(fraction)

        self._simulation.run_until_drained(handle_step)

    @cached_property
    def _episodes(self) -> dict[int, Episode]:
        return {episode.start_s: episode for episode in list_episodes(self._spec)}

    @cached_property
    def _protocol(self) -> ProtocolConstants:
        return describe_protocol(self._spec, self._spec.list_simulated_hosts())

    def _run_fork(
        self,
        fork_id: ForkId,
        protocol: ProtocolConstants,
        prepare_advisor: Callable[[], None] | None,
    ) -> None:
        simulation, spec, episode = self._simulation, self._spec, self._episodes[fork_id.start_s]
        directory = fork_id.get_directory(self._run_directory)
        recorder = ArchiveRecorder(directory, spec.cluster.node_count)
        simulation.redirect_evidence(recorder, directory)
        if advisor := simulation.advisor:
            advisor.redirect_evidence(directory)
        if prepare_advisor is not None:
            prepare_advisor()
        record = run_fork_episode(simulation, spec, episode, fork_id)
        simulation.generator.close()
        if advisor:
            advisor.close_evidence()
        manifest = Manifest(
            runtime="sim",
            spec=spec,
            protocol=protocol,
            end_us=simulation.now_us,
            trace=recorder.close(),
            faults=simulation.fault_log.list_records(),
        )
        write_manifest(directory, record.complete_manifest(manifest))


def _call_in_child(function: Callable[[], None]) -> struct_rusage:
    """Raise RunError with the child's exception, or with its exit status."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        if (process_id := os.fork()) == 0:
            try:
                function()
                os._exit(0)
            except BaseException:
                writer.write(traceback.format_exc(limit=-3).encode())
            finally:
                os._exit(1)
        try:
            writer.close()
            error = reader.read().decode()
        except BaseException:
            os.kill(process_id, signal.SIGKILL)
            raise
        finally:
            _, status, usage = os.wait4(process_id, 0)
    if status:
        cause = error or f"its exit code is {os.waitstatus_to_exitcode(status)}"
        raise RunError(f"a fork of the simulation failed: {cause}")
    return usage
