"""Corrects a dry run's estimates with short simulations on this machine.

A *pilot* is a run of a few seconds, into which its scenario's disturbances are compressed. As many
run at once as in the campaign, because cores that share a processor slow each other down.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import closing
from itertools import count, islice
from math import ceil, inf
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from gact.campaign.backends.backend import LocalBackend
from gact.campaign.estimates.costs import SIM_CPU_S, count_quantities
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job
from gact.campaign.progress import CampaignProgress
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.evidence.manifest import get_versions, read_manifest
from gact.experiment.advisor_trials import TrialKey, build_trial_key
from gact.experiment.worker import SIMULATION_FRACTION
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_control_spec

_ROUND_COUNT = 200
_MAX_ESTIMATED_S = 2.0
_MAX_COMPRESSED_S, _MAX_COMPRESSED_ESTIMATE_S = 150.0, 6.0  # simulated, and real
_MIN_PERIOD_TIMEOUT_COUNT = 10  # of a compressed disturbance that repeats
_MAX_SCENARIO_COUNT = 12  # the costliest ones, unless there are more workers
_TIMEOUT_S = 30.0  # plus an external advisor's `setup_timeout_s`


class _ProgressObserver(CampaignObserver):
    def __init__(self) -> None:
        self.fractions: dict[str, float] = {}

    def handle_progress(self, progress: CampaignProgress) -> None:
        self.fractions |= progress.running


class _Costs(NamedTuple):
    wall_s: float = 0
    cpu_s: float = 0  # without that of a shared replica
    size_bytes: float = 0


class _AdvisorCosts(NamedTuple):
    """What an external advisor adds to a run with a built-in one."""

    setup_s: float = 0
    time_ratio: float = 0  # per simulated second, as is the next
    bytes_per_s: float = 0


def correct_estimates(jobs: Sequence[Job], worker_count: int) -> list[Job]:
    """Scale each sim job as the pilots of its scenario suggest, and add its advisor's costs."""
    runs = [job for job in jobs if job.kind == "run" and job.runtime == "sim"]
    ratios = _measure_ratios(runs, worker_count)
    slowdown = median([x for items in ratios.values() for x in items.values()] or [1.0])
    advisors = _measure_advisors([x for x in runs if x.spec.advisor.is_external], worker_count)

    def correct_job(job: Job) -> Job:
        points = ratios.get(_identify_scenario(job.spec)) or {0: slowdown}
        ratio = float(np.interp(job.spec.cluster.node_count, list(points), list(points.values())))
        advisor, estimate = advisors.get(build_trial_key(job.spec), _AdvisorCosts()), job.estimate
        waiting_s = estimate.wall_s * (1 - estimate.core_fraction)
        busy_s = (estimate.wall_s - waiting_s) * ratio + estimate.simulated_s * advisor.time_ratio
        busy_s += job.calls_advisor * advisor.setup_s
        estimate = replace(
            estimate,
            wall_s=busy_s + waiting_s,
            core_fraction=busy_s / (busy_s + waiting_s),
            retained_bytes=estimate.retained_bytes
            + ceil(estimate.simulated_s * advisor.bytes_per_s),
        )
        return replace(job, estimate=estimate)

    return [correct_job(job) if job.runtime == "sim" else job for job in jobs]


def _measure_ratios(runs: Sequence[Job], worker_count: int) -> dict[str, dict[int, float]]:
    """Return measured by estimated time: by scenario, for its fewest and its most nodes."""
    scenarios = defaultdict[str, list[ExperimentSpec]](list)
    for job in sorted(runs, key=lambda job: -job.estimate.wall_s):
        spec = build_control_spec(job.spec) if job.spec.advisor.is_external else job.spec
        scenarios[_identify_scenario(spec)].append(spec)
    pilots = {
        (key, spec.cluster.node_count): _compress_run(spec)
        for key, specs in islice(scenarios.items(), max(_MAX_SCENARIO_COUNT, worker_count))
        for spec in (select(specs, key=lambda x: x.cluster.node_count) for select in (min, max))
    }
    ratios = defaultdict[str, dict[int, float]](dict)
    results = _measure_runs(list(pilots.values()), worker_count)
    for ((key, node_count), pilot), costs in zip(pilots.items(), results, strict=True):
        if costs.wall_s:
            ratios[key][node_count] = costs.wall_s / _estimate_sim_s(pilot)
    return ratios


def _identify_scenario(spec: ExperimentSpec) -> str:
    cluster = replace(spec.cluster, node_count=0)
    return repr((cluster, spec.network, spec.load, spec.faults, spec.byzantine))


def _measure_advisors(jobs: Sequence[Job], worker_count: int) -> dict[TrialKey, _AdvisorCosts]:
    """A pilot of one round gives an advisor's setup time, and a longer one its calls' costs."""
    ascending = sorted(jobs, key=lambda job: job.spec.duration_s)
    longest_jobs = {build_trial_key(job.spec): job for job in ascending}
    pilots = [_shorten_run(job.spec, x) for job in longest_jobs.values() for x in (1, _ROUND_COUNT)]
    builtins = [replace(pilot, advisor=AdvisorSpec(kind="good")) for pilot in pilots]
    distinct = list({repr(pilot): pilot for pilot in (*pilots, *builtins)}.values())
    results = dict(zip(map(repr, distinct), _measure_runs(distinct, worker_count), strict=True))
    excesses = [
        np.subtract(results[repr(pilot)], results[repr(builtin)]).clip(0)
        for pilot, builtin in zip(pilots, builtins, strict=True)
    ]
    advisors = {}
    for index, (key, job) in zip(count(0, 2), longest_jobs.items()):
        short, long = excesses[index : index + 2]
        span_s = pilots[index + 1].duration_s - pilots[index].duration_s
        rates = _Costs(*((long - short).clip(0) / (span_s or inf)).tolist())
        if job.estimate.shared_memory_bytes:  # the estimate has the time of its batches
            advisors[key] = _AdvisorCosts(0, rates.cpu_s, rates.size_bytes)
        else:
            setup_s = max(0, _Costs(*short).wall_s - rates.wall_s * pilots[index].duration_s)
            advisors[key] = _AdvisorCosts(setup_s, rates.wall_s, rates.size_bytes)
    return advisors


def _shorten_run(spec: ExperimentSpec, round_count: int) -> ExperimentSpec:
    round_s = max(0.1, spec.cluster.min_round_interval_ms / 1000)
    duration_s = min(spec.duration_s, round_count * round_s)
    spec = replace(spec, duration_s=duration_s, faults=(), byzantine=())
    while spec.duration_s > 10 * round_s and _estimate_sim_s(spec) > _MAX_ESTIMATED_S:
        spec = replace(spec, duration_s=spec.duration_s / 2)
    return spec


def _compress_run(spec: ExperimentSpec) -> ExperimentSpec:
    """Each disturbance keeps its share of the time."""
    duration_s = min(spec.duration_s, _MAX_COMPRESSED_S)
    min_period_s = _MIN_PERIOD_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000

    def scale_entry(entry: Any) -> Any:
        scale = duration_s / spec.duration_s
        own_scale = min(1, max(scale, min_period_s / (entry.period_s or inf)))
        start_s, end_s = entry.window_s
        times_s = {
            name: value * own_scale
            for name in ("period_s", "start_jitter_s", "rolling_interval_s")
            if (value := getattr(entry, name, None))
        }
        window_s = start_s * scale, start_s * scale + (end_s - start_s) * own_scale
        return replace(entry, window_s=window_s, **times_s)

    while True:
        pilot = replace(
            spec,
            duration_s=duration_s,
            faults=tuple(map(scale_entry, spec.faults)),
            byzantine=tuple(map(scale_entry, spec.byzantine)),
            load=replace(spec.load, bursts=tuple(map(scale_entry, spec.load.bursts))),
        )
        if duration_s <= 1 or _estimate_sim_s(pilot) <= _MAX_COMPRESSED_ESTIMATE_S:
            return pilot
        duration_s *= 0.75


def _estimate_sim_s(spec: ExperimentSpec) -> float:
    return SIM_CPU_S.compute_cost(count_quantities(spec))


def _measure_runs(specs: Sequence[ExperimentSpec], worker_count: int) -> list[_Costs]:
    """A simulation's time is extrapolated after a timeout, and is 0 if it failed."""
    jobs = [
        Job(
            id=str(index),
            kind="run",
            directory=str(index),
            control_directory=None,
            spec=spec,
            runtime="sim",
            estimate=estimate_run(spec, "sim"),
            timeout_s=_TIMEOUT_S + spec.advisor.is_external * spec.advisor.setup_timeout_s,
        )
        for index, spec in enumerate(specs)
    ]
    observer, scheduler = _ProgressObserver(), Scheduler(jobs, 0, worker_count)
    with TemporaryDirectory(prefix="gact-pilots-") as name:
        with closing(LocalBackend(Path(name), get_versions().code_digest)) as backend:
            Supervisor(scheduler, backend, Path(name), observer).run_jobs()

        def read_costs(job: Job) -> _Costs:
            if job.id in scheduler.graph.failures:
                fraction = observer.fractions.get(job.id) or inf
                return _Costs(job.timeout_s * SIMULATION_FRACTION / fraction)
            manifest = read_manifest(directory := Path(name, job.directory))
            size_bytes = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
            return _Costs(manifest.wall_s, manifest.cpu_s, size_bytes)

        return list(map(read_costs, jobs))
