"""Finds the periods in which a host's limits, and not the experiment, decided the timing."""

from collections.abc import Callable, Iterator, Sequence
from itertools import dropwhile, groupby
from statistics import fmean
from typing import TypeVar

from gact.evidence.manifest import FaultRecord
from gact.faults.windows import iterate_single_behaviors
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.monitor import SAMPLE_INTERVAL_US, HostSample, LoadSample
from gact.spec.experiment import ExperimentSpec
from gact.units import convert_to_us

_SATURATED_SAMPLE_COUNT = 5
_MEAN_SAMPLE_COUNT = 10
_MAX_MEAN_WAIT_FRACTION = 0.75
_MAX_LOAD_RUNNABLE_FRACTION = 0.9
_MIN_NODE_CORE_FRACTION = 0.6  # the kernel, the load and the advisor may use the rest
_MAX_CATCH_UP_DELAY_US = 30_000_000  # restarted nodes abstain for two views before a backlog drains
_MAX_CATCH_UP_US = 60_000_000

_Period = Sequence[HostSample]
_SampleT = TypeVar("_SampleT", HostSample, LoadSample)


def list_transition_times_us(spec: ExperimentSpec, faults: Sequence[FaultRecord]) -> list[int]:
    """Return the times after zero at which a fault, a Byzantine window or a rate begins or ends."""
    times_s = [*spec.load.list_rate_segments(spec.duration_s)[0]]
    times_s += [time_s for entry in iterate_single_behaviors(spec) for time_s in entry.window_s]
    times_us = [convert_to_us(time_s) for time_s in times_s if time_s < spec.duration_s]
    times_us += [time_us or 0 for fault in faults for time_us in (fault.start_us, fault.end_us)]
    return sorted(time_us for time_us in times_us if time_us >= SAMPLE_INTERVAL_US)


def find_saturation(host: HostReport, transitions_us: Sequence[int]) -> Iterator[str]:
    """Describe the longest period of each sign, leaving out those in which the nodes caught up."""
    samples = host.samples
    waits = {
        "nodes waited for CPU": _list_periods(samples, _is_waiting_for_cpu),
        "nodes waited for the disk or CPU": _list_mean_wait_periods(samples),
    }
    signs = {
        description: [item for item in periods if not _is_catch_up(host, item, transitions_us)]
        for description, periods in waits.items()
    }
    signs["less than 2% of memory was available"] = _list_periods(
        samples, lambda sample: sample.available_memory_fraction < 0.02
    )
    for description, periods in signs.items():
        if longest := max(periods, key=len, default=None):
            yield f"host {host.address}: {description} {_describe_period(longest)}"
    if host.longest_silence_s:
        yield f"host {host.address}: it did not answer for {host.longest_silence_s:.1f} s"


def find_load_saturation(
    samples: Sequence[LoadSample], transitions_us: Sequence[int]
) -> Iterator[str]:
    """Describe the longest period in which the load process was hardly ever idle."""
    periods = _list_periods(
        samples, lambda sample: sample.runnable_fraction >= _MAX_LOAD_RUNNABLE_FRACTION
    )
    lasting = (item for item in periods if not _is_transient(samples, item, transitions_us))
    if longest := max(lasting, key=len, default=None):
        yield (
            f"the load process used or awaited its whole core {_describe_period(longest)}; "
            "lower load.session_count or load.rate_per_s"
        )


def _describe_period(period: Sequence[_SampleT]) -> str:
    return f"from {period[0].time_us / 1e6:.0f} s to {period[-1].time_us / 1e6:.0f} s"


def _is_waiting_for_cpu(sample: HostSample) -> bool:
    # Nodes wake together, so they also wait on a host that has idle time. Without the second
    # clause, a CPU quota would go unnoticed.
    wait_fraction = sample.node_wait_fraction
    return (sample.busy_fraction >= 0.95 and wait_fraction >= 0.25) or wait_fraction >= 0.75


def _sum_waits(sample: HostSample) -> float:
    return sample.node_wait_fraction + sample.node_sync_fraction


def _list_periods(
    samples: Sequence[_SampleT], has_sign: Callable[[_SampleT], bool]
) -> list[Sequence[_SampleT]]:
    periods = [list(group) for is_match, group in groupby(samples, has_sign) if is_match]
    return [period for period in periods if len(period) >= _SATURATED_SAMPLE_COUNT]


def _list_mean_wait_periods(samples: _Period) -> list[_Period]:
    """On a saturated disk, all nodes wait for it and for a core in turn, for seconds at a time."""
    waiting_samples: set[HostSample] = set()
    for start in range(len(samples) - _MEAN_SAMPLE_COUNT + 1):
        window = samples[start : start + _MEAN_SAMPLE_COUNT]
        wait_fraction = fmean(map(_sum_waits, window))
        if wait_fraction >= _MAX_MEAN_WAIT_FRACTION:
            waiting_samples.update(dropwhile(lambda item: _sum_waits(item) < 0.5, window))
    return _list_periods(samples, waiting_samples.__contains__)


def _is_catch_up(host: HostReport, period: _Period, transitions_us: Sequence[int]) -> bool:
    """A catch-up follows a transition and ends, and the nodes themselves use the cores.

    A host that is too small is saturated before the transition or stays so. Under outside load or
    a CPU quota, the nodes wait although they use few cores.
    """
    used_core_counts = [sample.used_core_count for sample in period if _is_waiting_for_cpu(sample)]
    return (
        _is_transient(host.samples, period, transitions_us)
        and fmean(used_core_counts or [host.core_count])
        >= _MIN_NODE_CORE_FRACTION * host.core_count
    )


def _is_transient(
    samples: Sequence[_SampleT], period: Sequence[_SampleT], transitions_us: Sequence[int]
) -> bool:
    """Whether `period` follows a transition, is short, and ends before `samples` do."""
    start_us, end_us = period[0].time_us, period[-1].time_us
    return (
        any(0 <= start_us - time_us <= _MAX_CATCH_UP_DELAY_US for time_us in transitions_us)
        and end_us - start_us <= _MAX_CATCH_UP_US
        and end_us < samples[-2].time_us
    )
