"""The offered load as a pure function of the specification.

Commands, scheduled times and request boundaries depend on no event of the run. They are
generated in chunks, each from its own bit streams, so one chunk is rebuilt without the others.
"""

from collections.abc import Iterator
from functools import cached_property, lru_cache
from math import ceil, sqrt

import numpy as np
from msgspec import Struct
from msgspec.structs import force_setattr
from numpy.typing import NDArray

from gact.arrays import IntArray
from gact.load import sampling
from gact.load.arrivals import RateProfile, RequestSchedule
from gact.load.compiled import kernels
from gact.load.population import build_population
from gact.load.sampling import MEAN_GAP
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.load import KEY_BYTES
from gact.state import request_row
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES, Commands
from gact.state.requests import read_columns, view_addresses

_KEY_LENGTH = KEY_BYTES.to_bytes(2, "little")
_MAX_CHUNK_BYTES = 512 << 10
_MAX_TOTAL_CHUNK_BYTES = 64 << 20  # for one chunk of each session
_POOLED_COMMAND_BYTES = 64  # a chunk's memory per command, whose value is in the pool
_POOL_PERIOD_BYTES = 65_521  # a prime, so that equally long values start at every offset
# Between the uniform arrivals of successive sessions. The golden ratio spreads any range of them
# evenly over one gap, so that the rounding errors of their counts cancel.
_PHASE_STEP = round(MEAN_GAP * (sqrt(5) - 1) / 2)


class CommandChunk(Struct, frozen=True, eq=False):
    """The requests of one `RequestSchedule`. A key is its id in KEY_BYTES little-endian bytes."""

    rows: IntArray  # unsigned, with owner nonce 0: the generator is its sessions' only owner
    address: int  # of `rows`
    columns: tuple[object, ...]  # what the addresses in `rows` point into

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (view_addresses(self.rows),)

    def rebind_arrays(self) -> None:
        force_setattr(self, "address", self.rows.ctypes.data)

    def get_commands(self, index: int) -> Commands:
        return read_columns(self.rows[index].tolist(), self)


class Workload:
    """Specifications that offer the same load, such as a run's and its control's, compare equal."""

    def __init__(self, spec: ExperimentSpec) -> None:
        load, config = spec.load, build_cluster_config(spec)
        regions = spec.network.resolve_settings().regions
        self.population = build_population(load, regions)
        self._seed = spec.seed
        self._phase_step = _PHASE_STEP * (load.arrivals == "uniform")
        self._load = load
        self._profile = RateProfile(load, spec.duration_s)
        sizes = load.list_command_sizes()
        self._value_lengths = np.array([size.size_bytes - KEY_BYTES for size in sizes], np.uint32)
        weights = np.array([size.weight for size in sizes], np.float64)
        self._size_limits = sampling.compute_draw_limits(weights)
        # Sized for the largest command, so that request boundaries do not depend on the sizes
        # drawn.
        largest_bytes = max(size.size_bytes for size in sizes) + COMMAND_OVERHEAD_BYTES
        fitting_count = (config.max_run_bytes - REQUEST_OVERHEAD_BYTES) // largest_bytes
        chunk_bytes = min(_MAX_CHUNK_BYTES, _MAX_TOTAL_CHUNK_BYTES // load.session_count)
        count = self._full_command_count = 1 + int(chunk_bytes / load.compute_mean_size_bytes())
        self._request_command_limit = max(
            1, min(config.max_run_command_count, fitting_count, count)
        )
        self._chunk_command_limit = max(count, chunk_bytes // _POOLED_COMMAND_BYTES)
        self._key_lengths = _KEY_LENGTH * self._request_command_limit
        derived = self._request_command_limit, self._chunk_command_limit, self._phase_step
        self._inputs: tuple[object, ...] = (spec.seed, spec.duration_s, load, regions, *derived)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Workload) and self._inputs == other._inputs

    def __hash__(self) -> int:
        return hash(self._inputs)

    def estimate_largest_request_bytes(self) -> int:
        """Allow five standard deviations above the busiest session's peak rate, and its sizes."""
        load = self._load
        command_count = self._profile.peak_rate_per_s * max(self.population.session_shares)
        command_count *= load.get_request_interval_us() / 1e6
        if load.arrivals == "poisson":
            command_count += 5 * sqrt(command_count) + 1
        count = min(ceil(command_count), self._request_command_limit)
        sizes = load.list_command_sizes()
        mean_bytes, max_bytes = load.compute_mean_size_bytes(), max(x.size_bytes for x in sizes)
        squares = [(size.size_bytes - mean_bytes) ** 2 for size in sizes]
        variance = np.average(squares, weights=[size.weight for size in sizes])
        # Bernstein's inequality, whose second term covers sizes that are rare and large.
        excess_bytes = 5 * sqrt(count * variance) + 25 / 3 * (max_bytes - mean_bytes)
        total_bytes = min(ceil(count * mean_bytes + excess_bytes), count * max_bytes)
        return REQUEST_OVERHEAD_BYTES + count * COMMAND_OVERHEAD_BYTES + total_bytes

    def iterate_schedules(self, session: int) -> Iterator[RequestSchedule]:
        """Unlike a generator, the result can be copied and pickled."""
        return _ScheduleCursor(self, session)

    def draw_schedule(self, cursor: "_ScheduleCursor") -> RequestSchedule | None:
        """Return the schedule at `cursor` and advance it, or return None after the last one."""
        session, share = cursor.session, self.population.session_shares[cursor.session]
        end_intensity = round(self._profile.total_intensity * share)
        if cursor.intensity >= end_intensity:
            return None
        expected_count = (end_intensity - cursor.intensity) // MEAN_GAP
        count = min(self._chunk_command_limit, expected_count + expected_count // 8 + 16)
        arrivals = self._draw_arrivals(session, cursor.command_index, cursor.intensity, count)
        cursor.intensity = int(arrivals[-1])
        arrivals = arrivals[: arrivals.searchsorted(end_intensity)]
        if not len(arrivals):
            return None
        columns = self._profile.cut_requests(session, arrivals, share, self._request_command_limit)
        schedule = RequestSchedule(session, cursor.request_index, cursor.command_index, *columns)
        cursor.request_index += len(schedule.due_us)
        cursor.command_index += len(arrivals)
        return schedule

    def build_chunk(self, schedule: RequestSchedule) -> CommandChunk:
        load, bounds = self._load, schedule.bounds
        count = int(bounds[-1])
        labels = (self._seed, schedule.session, schedule.first_command_index)
        words = sampling.open_stream(("keys", *labels)).digest(8 * count)
        key_ids = sampling.select_zipf_ranks(words, load.key_count, load.key_zipf_exponent)
        value_lengths = sampling.draw_weighted_values(
            ("sizes", *labels), self._value_lengths, self._size_limits, count
        )
        kernels.select_gets(words, load.read_fraction, value_lengths, count)
        values, offset, period = self._draw_values(labels, words, value_lengths)
        rows = np.zeros((len(bounds) - 1, request_row.WIDTH), np.int64)
        times_us = schedule.scheduled_us, schedule.due_us
        columns = self._key_lengths, value_lengths, key_ids, values
        address = kernels.describe_requests(
            *(schedule.session, bounds, len(rows), *times_us, *columns, offset, period, rows)
        )
        return CommandChunk(rows, address, columns)

    def _draw_values(
        self, labels: tuple[int, ...], words: bytes, value_lengths: NDArray[np.uint32]
    ) -> tuple[bytes, int, int]:
        """Return periodic bytes, the offset of a chunk's first value in them, and their period."""
        return self._value_pool, int.from_bytes(words[:4], "little"), _POOL_PERIOD_BYTES

    @cached_property
    def _value_pool(self) -> bytes:
        """A request's values are a range of these periodic bytes, so they need no memory."""
        request_bytes = self._request_command_limit * int(self._value_lengths.max())
        period_count = 2 + request_bytes // _POOL_PERIOD_BYTES
        return sampling.open_stream(("pool", self._seed)).digest(_POOL_PERIOD_BYTES) * period_count

    def _draw_arrivals(self, session: int, command_index: int, start: int, count: int) -> IntArray:
        if self._load.arrivals == "poisson":
            stream = ("arrivals", self._seed, session, command_index)
            return sampling.draw_arrivals(stream, start, count)
        phase = (MEAN_GAP // 2 + session * self._phase_step) % MEAN_GAP
        return start + (MEAN_GAP if command_index else phase) + MEAN_GAP * np.arange(count)


class _ScheduleCursor(Iterator[RequestSchedule]):
    def __init__(self, workload: Workload, session: int) -> None:
        self.session = session
        self.intensity = self.request_index = self.command_index = 0
        self._workload = workload

    def __next__(self) -> RequestSchedule:
        if (schedule := self._workload.draw_schedule(self)) is None:
            raise StopIteration
        return schedule


@lru_cache(1)  # a verdict reads the same schedules twice for each arm
def list_schedules(workload: Workload) -> list[list[RequestSchedule]]:
    """Return all schedules by session. The caller must not modify them."""
    sessions = range(len(workload.population.session_shares))
    return [list(workload.iterate_schedules(session)) for session in sessions]
