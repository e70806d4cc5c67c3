"""Stores a run's simulation at some times, so that later forks need not repeat what precedes them.

A checkpoint is a cache: no result depends on which ones exist. It is a pickle, so it is loaded only
if this user's key authenticates it. See journal/checkpoints.md.
"""

import io
import logging
import pickle
import secrets
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import zstandard
from blake3 import blake3
from msgspec.structs import replace

from gact.advisors.hosting.sim import SavedProcess
from gact.crypto.hashing import hash_fields
from gact.evidence.forks import list_checkpoints
from gact.evidence.layout import CHECKPOINT_SUFFIX, CHECKPOINTS_DIRECTORY
from gact.evidence.manifest import get_versions
from gact.runtime.checkpoint_key import get_checkpoint_key
from gact.runtime.sim.kernel.machine import load_entry_point
from gact.runtime.sim.serialization import dump_graph, load_graph
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec
from gact.system import measure_free_bytes
from gact.trace.archive import ArchiveRecorder

MAX_TOTAL_BYTES = 400 << 20  # of one run's checkpoints
# A checkpoint is stored once the simulation since the previous one has cost so many times as much.
LIKELY_COST_RATIO, UNLIKELY_COST_RATIO = 5, 40

_INITIAL_COST_S = 0.1
# A checkpoint precedes its forks by this time, in which the restored process rebuilds its caches.
_WARM_UP_US = 1_000_000
_MIN_FREE_BYTES = 2 << 30  # of the disk, which the results need more
# Snapshots and blocks repeat the workload's values, megabytes apart.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, window_log=24)
_logger = logging.getLogger(__name__)


class Checkpoint(NamedTuple):
    simulation: Simulation  # its evidence must be redirected before it runs
    process: SavedProcess | None  # of an external advisor
    buffers: object = None  # `simulation` needs them


class CheckpointWriter:
    def __init__(self, spec: ExperimentSpec, run_directory: Path) -> None:
        self.cpu_s = 0.0
        self._spec = spec
        self._directory = run_directory / CHECKPOINTS_DIRECTORY
        self._cost_s, self._last_cpu_s = _INITIAL_COST_S, time.process_time()
        # A plug-in's state may be anything, and its classes cannot be imported.
        self._free_bytes = 0 if spec.plugins.rules or spec.plugins.baseline else MAX_TOTAL_BYTES

    def restart_interval(self) -> None:
        """Call this when the simulation's current time has a checkpoint."""
        self._last_cpu_s = time.process_time()

    def run_to_fork(
        self,
        simulation: Simulation,
        time_us: int,
        cost_ratio: float,
        report_progress: Callable[[float], None] | None = None,
    ) -> None:
        """Advance `simulation` to `time_us`, and offer a checkpoint for the forks at that time."""
        if simulation.now_us < time_us - _WARM_UP_US:
            simulation.run_steps(time_us - _WARM_UP_US, report_progress)
            self._offer_simulation(simulation, cost_ratio)
        simulation.run_steps(time_us, report_progress)

    def _offer_simulation(self, simulation: Simulation, cost_ratio: float) -> None:
        """Store `simulation` if that is worth its cost. A failure only ends the checkpoints."""
        start_cpu_s = time.process_time()
        if self._free_bytes <= 0 or start_cpu_s - self._last_cpu_s < cost_ratio * self._cost_s:
            return
        process = simulation.advisor and simulation.advisor.source.process
        if process and process.status.has_failed:  # the trials would inherit a killed copy's end
            return
        if measure_free_bytes(self._directory) < _MIN_FREE_BYTES:
            return
        path = self._directory / f"{simulation.now_us}{CHECKPOINT_SUFFIX}"
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            self._write_file(simulation, path)
        except (OSError, pickle.PicklingError, TypeError, RecursionError) as error:
            self._free_bytes = 0
            path.unlink(missing_ok=True)
            if not isinstance(error, OSError):
                _logger.warning("warning: the run has no further checkpoints: %r", error)
        self.restart_interval()
        self._cost_s = self._last_cpu_s - start_cpu_s
        self.cpu_s += self._cost_s

    def _write_file(self, simulation: Simulation, path: Path) -> None:
        advisor, entry_point = simulation.advisor, load_entry_point()

        def is_omitted(item: object) -> bool:
            is_advisor_file = advisor is not None and advisor.is_unsaved(item)
            return is_advisor_file or item is entry_point or type(item) is ArchiveRecorder

        with path.open("wb") as file:
            output = _SigningWriter(file, _create_signer(self._spec, path), self._free_bytes)
            compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
            with compressor.stream_writer(output, closefd=False) as stream:
                dump_graph((simulation, advisor and advisor.save_process()), stream, is_omitted)
            file.write(output.signer.digest())
            self._free_bytes -= file.tell()


class _SigningWriter(io.BytesIO):
    def __init__(self, file: io.BufferedWriter, signer: blake3, max_bytes: int) -> None:
        self.signer = signer
        self._file = file
        self._max_bytes = max_bytes

    def write(self, data: Any) -> int:
        if self._file.tell() > self._max_bytes:
            raise OSError(f"a run's checkpoints exceed {MAX_TOTAL_BYTES} bytes")
        self.signer.update(data)
        return self._file.write(data)


def load_checkpoint(
    spec: ExperimentSpec, run_directory: Path, after_us: int, until_us: int
) -> Checkpoint | None:
    """Return the latest authentic one in this range of times."""
    for time_us, path in sorted(list_checkpoints(run_directory).items(), reverse=True):
        if after_us < time_us <= until_us and (content := _read_authentic_file(spec, path)):
            stream = io.BufferedReader(zstandard.ZstdDecompressor().stream_reader(content))
            (simulation, process), buffers = load_graph(stream)
            return Checkpoint(simulation, process, buffers)
    return None


def _read_authentic_file(spec: ExperimentSpec, path: Path) -> memoryview | None:
    with suppress(OSError):  # another verdict's job may have deleted it
        data = memoryview(path.read_bytes())
        content, signature = data[: -blake3.digest_size], data[-blake3.digest_size :]
        if secrets.compare_digest(_create_signer(spec, path).update(content).digest(), signature):
            return content
    return None


def _create_signer(spec: ExperimentSpec, path: Path) -> blake3:
    """A signature holds only for this code and run, at this time."""
    spec = replace(spec, advisor=replace(spec.advisor, directory="."))
    labels = get_checkpoint_key(), repr(get_versions()), sys.version, repr(spec), path.name
    return blake3(key=hash_fields("checkpoint", *labels))
