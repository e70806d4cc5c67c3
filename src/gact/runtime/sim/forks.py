"""Runs the forks of a simulation, one at a time, each in a child process.

A fork changes the leader order, which the nodes' caches depend on. A child process leaves the
parent's caches, and so the run itself, exactly as they are without forks.
"""

import gc
import os
import shutil
import signal
import traceback
from collections.abc import Callable
from contextlib import AbstractContextManager, closing, nullcontext
from functools import cached_property, partial
from pathlib import Path
from typing import NamedTuple

import numpy.ma
import numpy.random  # noqa: F401 (otherwise each fork imports both)
from msgspec.structs import replace

from gact.advisors.hosting.sim import AnswerSource, SavedProcess, SimAdvisor
from gact.advisors.status import AdvisorCopyError
from gact.errors import RunError
from gact.evidence.advisor_status import find_advisor_status
from gact.evidence.forks import ADVISOR_FAILURE_PREFIX, ForkId
from gact.evidence.manifest import Manifest, write_manifest
from gact.evidence.protocol import ProtocolConstants
from gact.faults.episodes import Episode
from gact.faults.fork_times import EpisodeIndex
from gact.runtime.protocol import describe_protocol
from gact.runtime.sim.draws import (
    build_withdrawing_answer,
    compute_fork_seed,
    reseed_advisor,
    run_fork_episode,
)
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.simulator import WITHDRAWN_DRAW
from gact.trace.archive import ArchiveRecorder

# An advisor's part of a fork. The parent enters it, and the child calls its value first.
Branch = AbstractContextManager[Callable[[], None] | None]

MAX_ATTEMPT_COUNT = 3  # of a run or a fork whose process or advisor is killed
_COPY_EXIT_STATUS = 2


class ForkError(RunError):
    """A fork's process failed in each attempt. The simulation that it was forked from is intact."""


class _ChildResult(NamedTuple):
    exit_code: int
    error: str
    cpu_s: float


def reject_failed_copy(directory: Path) -> None:
    """Raise AdvisorCopyError if the new process of the advisor in `directory` has failed."""
    if (status := find_advisor_status(directory)) and status.has_failed:
        raise AdvisorCopyError(f"{ADVISOR_FAILURE_PREFIX} in a new process: {status.message}")


def branch_advisor(spec: ExperimentSpec, advisor: SimAdvisor | None, fork_id: ForkId) -> Branch:
    """Continue the run's own advisor in a fork, with other random numbers, or start a new one."""
    if advisor is None:
        return nullcontext()
    source, seed = advisor.source, compute_fork_seed(spec, fork_id)
    config = build_cluster_config(spec)

    def reseed_source() -> None:
        source.compute_answer = reseed_advisor(source.compute_answer, seed)

    def restart_source() -> None:
        advisor.start_source(spec, config, advisor.save_process())

    def withdraw_source() -> None:
        advisor.start_source(spec, config, SavedProcess(None))
        if spec.guard.level == "off":
            advisor.source = AnswerSource(build_withdrawing_answer)

    if fork_id.advisor_draw == WITHDRAWN_DRAW:
        return nullcontext(withdraw_source)
    if fork_id.advisor_draw:
        replicate_spec = replace(spec, replicate=fork_id.advisor_draw)
        return nullcontext(partial(advisor.start_source, replicate_spec, config))
    if not spec.advisor.is_external:
        return nullcontext(reseed_source)
    return source.open_branch(seed) if source.can_branch else nullcontext(restart_source)


class ForkRunner:
    def __init__(self, spec: ExperimentSpec) -> None:
        self.cpu_s = 0.0  # of the child processes
        self._spec = spec

    def run_fork(
        self,
        simulation: Simulation,
        fork_id: ForkId,
        directory: Path,
        create_branch: Callable[[], Branch],
    ) -> None:
        """Fork `simulation` now, and again if the fork's process fails or its advisor is killed.

        Any other failure of the advisor is a result, which the fork's status records.
        After ForkError, or AdvisorCopyError if the advisor cannot be copied, `directory` is absent.
        """
        episode = EpisodeIndex(self._spec)[fork_id.start_s]
        record_fork = partial(
            self._record_fork, simulation, episode, fork_id, directory, self._protocol
        )
        is_failure_inherited = bool(simulation.advisor and simulation.advisor.source.has_failed)
        for _ in range(MAX_ATTEMPT_COUNT):
            shutil.rmtree(directory, ignore_errors=True)
            with create_branch() as prepare_advisor:
                result = _call_in_child(partial(record_fork, prepare_advisor))
            self.cpu_s += result.cpu_s
            status = None if is_failure_inherited else find_advisor_status(directory)
            if result.exit_code in (0, _COPY_EXIT_STATUS) and not (status and status.is_killed):
                break
        if result.exit_code == 0:
            return
        try:
            if result.exit_code == _COPY_EXIT_STATUS:
                reject_failed_copy(directory)
                raise AdvisorCopyError(result.error)
            cause = result.error or f"its exit code is {result.exit_code}"
            raise ForkError(f"the fork {fork_id.name} of the simulation failed: {cause}")
        finally:
            shutil.rmtree(directory, ignore_errors=True)

    @cached_property
    def _protocol(self) -> ProtocolConstants:
        return describe_protocol(self._spec, self._spec.list_simulated_hosts())

    def _record_fork(
        self,
        simulation: Simulation,
        episode: Episode,
        fork_id: ForkId,
        directory: Path,
        protocol: ProtocolConstants,
        prepare_advisor: Callable[[], None] | None,
    ) -> None:
        gc.disable()  # a collection would copy every page of the parent's objects
        recorder = ArchiveRecorder(directory, self._spec.cluster.node_count)
        simulation.redirect_evidence(recorder, directory)
        if advisor := simulation.advisor:
            advisor.redirect_evidence(directory)
            advisor.begin_fork()
        with closing(simulation):
            if prepare_advisor is not None:
                prepare_advisor()
            record = run_fork_episode(simulation, self._spec, episode, fork_id)
        manifest = Manifest(
            runtime="sim",
            spec=self._spec,
            protocol=protocol,
            end_us=simulation.now_us,
            trace=recorder.close(),
            faults=simulation.fault_log.list_records(),
        )
        # Indentation would be a tenth of a fork's bytes.
        write_manifest(directory, record.complete_manifest(manifest), is_indented=False)


def _call_in_child(function: Callable[[], None]) -> _ChildResult:
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", 0) as writer:
        if (process_id := os.fork()) == 0:
            try:
                function()
                os._exit(0)
            except AdvisorCopyError as copy_error:
                writer.write(str(copy_error).encode())
                os._exit(_COPY_EXIT_STATUS)
            except RunError as run_error:
                writer.write(str(run_error).encode())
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
    return _ChildResult(os.waitstatus_to_exitcode(status), error, usage.ru_utime + usage.ru_stime)
