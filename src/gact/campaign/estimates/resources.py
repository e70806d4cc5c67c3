"""What a job is estimated to need, and what this machine has."""

from collections.abc import Sequence
from math import ceil

from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.estimates import costs
from gact.campaign.estimates.spill import estimate_spill
from gact.evidence.forks import ForkId
from gact.experiment.trial_batches import sum_fork_durations_s
from gact.faults.episodes import estimate_fork_duration_s, plan_forks
from gact.faults.fork_times import EpisodeIndex
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.system import count_available_cores, measure_available_memory_bytes

_MEGABYTE = 1_000_000
_COPY_BYTES_PER_S = 200 * _MEGABYTE  # hashed, written and synced
_RESTORATION_S = 0.5  # of a checkpoint, with the start of the process
# journal/trial-cost.md has these. First, a fork's cost per simulated second, over its run's.
_FORK_COST_RATIO = 1.5
_FORK_BYTES, _FORK_NODE_BYTES = 65_000, 110  # besides those that grow with its time
_HANDOFF_S = 0.004  # in which a call waits for the model server, and its core is idle
_MEMORY_HEADROOM = 1.15
_DATA_COPY_COUNT = 1.75  # of embedded data in a run: its manifest, and its compressed summary
_DATA_MEMORY_FACTOR = 20  # decoded
_LIVE_CORE_HEADROOM = 1.5
_LIVE_REPLAY_NODES_PER_CORE = 8


class Capacity(Struct, frozen=True):
    core_count: int
    memory_bytes: int
    gpu_count: int = 0


class AdvisorCosts(Struct, frozen=True):
    """What an external advisor's trial has measured."""

    memory_bytes: int = 0  # of one process
    batch_s: float = 0  # of a BatchAdvisor
    lone_ms: float | None = None  # the median response time, if other runs can lengthen it


class Estimate(Struct, frozen=True, kw_only=True):
    wall_s: float
    core_count: int = 1
    core_fraction: float = 1  # below 1 if it waits for batches that serve other runs too
    memory_bytes: int
    shared_memory_bytes: int = 0  # of the replicas, which count once per host
    retained_bytes: int = 1_000
    temporary_bytes: int = 0
    simulated_s: float = 0  # in which it calls its advisor


def measure_local_capacity() -> Capacity:
    """Respect the CPU affinity, and the limits of a container or of a Slurm job."""
    return Capacity(count_available_cores(), measure_available_memory_bytes())


def can_overlap_runs(spec: ExperimentSpec, runtime: Runtime) -> bool:
    """Return whether both runs fit this machine at once. Live runs would disturb each other."""
    capacity = measure_local_capacity()
    has_memory = 2 * estimate_run(spec, runtime).memory_bytes <= capacity.memory_bytes
    return runtime == "sim" and capacity.core_count >= 2 and has_memory


def estimate_run(
    spec: ExperimentSpec, runtime: Runtime, advisor_costs: AdvisorCosts | None = None
) -> Estimate:
    estimate, data_bytes = _estimate_nodes(spec, runtime), sum(map(len, spec.list_data_urls()))
    if advisor_costs and spec.advisor.is_external:
        estimate = _add_advisor(estimate, spec, runtime, advisor_costs)
    return replace(
        estimate,
        memory_bytes=estimate.memory_bytes + _DATA_MEMORY_FACTOR * data_bytes,
        retained_bytes=estimate.retained_bytes + ceil(_DATA_COPY_COUNT * data_bytes),
    )


def _add_advisor(
    estimate: Estimate, spec: ExperimentSpec, runtime: Runtime, advisor_costs: AdvisorCosts
) -> Estimate:
    advisor = spec.advisor
    if advisor.max_batch_size is None or advisor.is_timed(runtime):
        return replace(estimate, memory_bytes=estimate.memory_bytes + advisor_costs.memory_bytes)
    round_count = estimate.simulated_s * 1000 / max(1, spec.cluster.min_round_interval_ms)
    waiting_s = round_count * advisor_costs.batch_s
    wall_s = estimate.wall_s + waiting_s + round_count * _HANDOFF_S
    return replace(
        estimate,
        wall_s=wall_s,
        core_fraction=(estimate.wall_s + waiting_s / advisor.max_batch_size) / wall_s,
        shared_memory_bytes=advisor_costs.memory_bytes * (advisor.replica_count or 1),
    )


def _estimate_nodes(spec: ExperimentSpec, runtime: Runtime) -> Estimate:
    node_count, quantities = spec.cluster.node_count, costs.count_quantities(spec)
    check_s = costs.CHECK_CPU_S.compute_cost(quantities)
    if runtime == "sim":
        spill = estimate_spill(spec, quantities)
        fork_share = (forked_s := estimate_fork_duration_s(spec)) / spec.duration_s
        time_factor = 1 + _FORK_COST_RATIO * fork_share
        memory_bytes = costs.SIM_MEMORY_BYTES.compute_cost(quantities) + spill.resident_bytes
        return Estimate(
            wall_s=(costs.SIM_CPU_S.compute_cost(quantities) + check_s) * time_factor,
            memory_bytes=ceil(_MEMORY_HEADROOM * memory_bytes),
            retained_bytes=ceil(
                costs.SIM_RETAINED_BYTES.compute_cost(quantities) * (1 + fork_share)
                + _estimate_fork_bytes(spec) * sum(item.count for item in plan_forks(spec))
            ),
            simulated_s=spec.duration_s + forked_s,
            temporary_bytes=ceil(spill.file_bytes),  # a short disk gets no checkpoints
        )
    cpu_s, state_bytes = costs.LIVE_CPU_S.compute_cost(quantities), ceil(quantities.state_bytes)
    return Estimate(
        wall_s=spec.duration_s + 4 + node_count * 0.05 + check_s,
        core_count=1 + ceil(_LIVE_CORE_HEADROOM * cpu_s / spec.duration_s),
        memory_bytes=(node_count + 4) * (80 * _MEGABYTE + 2 * state_bytes),
        retained_bytes=ceil(costs.LIVE_RETAINED_BYTES.compute_cost(quantities)),
        temporary_bytes=node_count * (40 * _MEGABYTE + 2 * state_bytes),
    )


def estimate_trials(
    spec: ExperimentSpec, fork_ids: Sequence[ForkId], start_us: int, advisor_costs: AdvisorCosts
) -> Estimate:
    """Scale a run's costs to the time that the job simulates, from a checkpoint at `start_us`."""
    spec = replace(spec, simulator=replace(spec.simulator, forks=()))
    run, episodes = estimate_run(spec, "sim", advisor_costs), EpisodeIndex(spec)
    forked_s = sum_fork_durations_s(spec, fork_ids)
    prefix_s = max(episodes[item.start_s].fork_time_s for item in fork_ids) - start_us / 1e6
    return replace(
        run,
        wall_s=_RESTORATION_S
        + run.wall_s * (_FORK_COST_RATIO * forked_s + prefix_s) / spec.duration_s,
        retained_bytes=ceil(run.retained_bytes * forked_s / spec.duration_s)
        + _estimate_fork_bytes(spec) * len(fork_ids),
        simulated_s=forked_s,
    )


def _estimate_fork_bytes(spec: ExperimentSpec) -> int:
    return _FORK_BYTES + _FORK_NODE_BYTES * spec.cluster.node_count


def estimate_replay(spec: ExperimentSpec, runtime: Runtime) -> Estimate:
    run = estimate_run(spec, "sim")
    live_s = costs.LIVE_CPU_S.compute_cost(costs.count_quantities(spec))
    group_count = spec.cluster.node_count // _LIVE_REPLAY_NODES_PER_CORE
    core_count = max(1, min(group_count, count_available_cores())) if runtime == "live" else 1
    return Estimate(
        wall_s=run.wall_s if runtime == "sim" else live_s / core_count,
        core_count=core_count,
        memory_bytes=run.memory_bytes,
        temporary_bytes=run.retained_bytes + run.temporary_bytes,
    )


def estimate_verdict(spec: ExperimentSpec) -> Estimate:
    """A run's job checks it, so a verdict job only compares summaries."""
    return Estimate(
        wall_s=0.35 + spec.duration_s / 10_000,
        memory_bytes=200 * _MEGABYTE,
        retained_bytes=20_000 + ceil(35 * spec.duration_s) + sum(map(len, spec.list_data_urls())),
    )


def estimate_campaign_overhead(
    experiment_count: int, data_bytes: int, copied_bytes: int = 0
) -> Estimate:
    """Return the cost of the start, the copy of the source, the tables and the report.

    `data_bytes` is the size of the distinct embedded files, which each copy of the plan holds.
    `copied_bytes` is that of the advisors' files.
    """
    return Estimate(
        wall_s=3 + 0.01 * experiment_count + copied_bytes / _COPY_BYTES_PER_S,
        memory_bytes=400 * _MEGABYTE,
        retained_bytes=3 * _MEGABYTE + 20_000 * experiment_count + 2 * data_bytes + copied_bytes,
    )
