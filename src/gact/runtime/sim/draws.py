"""The new random draws of a fork: its start, leader order, delays and advisor's numbers.

They depend on the run's timing seed and the fork's id, and not on the arm.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count, cycle, islice
from math import ceil
from pathlib import Path
from random import Random
from typing import Any

import msgspec
from msgspec.structs import replace

from gact.advisors.answers import Answer
from gact.advisors.hosting.builtin import AnswerFunction
from gact.advisors.observation import Observation
from gact.core.environment import NEVER
from gact.core.hint import Hint
from gact.core.views import RESERVED_VIEW_PERIOD, ViewLayout, is_reserved_view
from gact.crypto.hashing import hash_fields
from gact.evidence.forks import ForkId, ForkRecord
from gact.faults.episodes import LEAD_IN_VIEW_COUNT, Episode, Exposure, get_view_duration_s
from gact.faults.round_durations import estimate_round_duration_ms
from gact.replication.schedule import LeaderSchedule
from gact.runtime.drain import get_stop_time_us
from gact.runtime.sim.copying import GraphCopier
from gact.runtime.sim.simulation import STEP_US, Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config

_MAX_VIEW_COUNT = 1024  # later views follow the baseline order again
_HALT_TIMEOUT_COUNT = 50  # after an episode's deadline, to exceed that of `progress`


def compute_fork_seed(spec: ExperimentSpec, fork_id: ForkId) -> int:
    labels = fork_id.start_s, fork_id.has_faulty_leader, fork_id.draw_index
    return int.from_bytes(hash_fields("fork", spec.compute_timing_seed(), *labels)[:7])


def run_fork_episode(
    simulation: Simulation, spec: ExperimentSpec, episode: Episode, fork_id: ForkId
) -> ForkRecord:
    """Redraw `simulation`, and run until all that began in the episode's window has ended.

    `simulation` must be at `episode.fork_time_s`. Only a halt outlasts the episode's deadline.
    """
    record = redraw_simulation(simulation, spec, episode, fork_id)
    deadline_us = min(1_000_000 * episode.deadline_s + record.delay_us, get_stop_time_us(spec))
    end_s = episode.get_end_s(fork_id.has_faulty_leader) + record.delay_s
    end_us = min(1_000_000 * end_s, deadline_us)
    has_recovery = any(item.is_end for item in episode.transitions)
    simulation.run_until(end_us)
    while simulation.now_us < deadline_us and not (
        simulation.generator.has_answered_until(end_us, simulation.now_us)
        and (not has_recovery or simulation.are_nodes_caught_up())
    ):
        simulation.run_until(min(simulation.now_us + STEP_US, deadline_us))
    if not simulation.generator.has_answered_until(end_us, simulation.now_us):
        _wait_for_commit(simulation, spec, episode)
    return record


def _wait_for_commit(simulation: Simulation, spec: ExperimentSpec, episode: Episode) -> None:
    """`progress` has no deadline while more than f nodes are faulty."""
    lasting = (item for item in episode.transitions if item.window_s[1] > episode.deadline_s)
    if len({node for item in lasting for node in item.nodes}) > spec.cluster.get_f():
        return
    height = simulation.generator.acknowledged_height
    wait_us = 1000 * _HALT_TIMEOUT_COUNT * spec.cluster.base_timeout_ms
    end_us = min(simulation.now_us + wait_us, get_stop_time_us(spec))
    while simulation.now_us < end_us and simulation.generator.acknowledged_height == height:
        simulation.run_until(min(simulation.now_us + STEP_US, end_us))


def redraw_simulation(
    simulation: Simulation, spec: ExperimentSpec, episode: Episode, fork_id: ForkId
) -> ForkRecord:
    """Give `simulation` the schedule, the leader order and the delays of the fork `fork_id`.

    The order is indexed from the fork, because the two arms are in different views.
    """
    if fork_id.is_undelayed:
        episode = episode._replace(can_delay=False)
    seed, statuses = compute_fork_seed(spec, fork_id), simulation.get_statuses()
    random, node_count, start_us = Random(seed), spec.cluster.node_count, simulation.now_us
    exposures = episode.exposures if fork_id.has_faulty_leader else ()
    exposure = episode.get_exposure(fork_id.draw_index) if exposures else None
    simulation.reseed_delays(seed)
    layout = spec.cluster.views
    lead_count = LEAD_IN_VIEW_COUNT + episode.probe_view_count
    first_view = layout.get_view(max(simulation.find_highest_round(), 1)) + lead_count
    # Only the screened draw omits further faulty leaders: advised ones remain, which biases a test.
    omitted = exposure if fork_id.draw_index < len(exposures) else None
    earlier, leaders = (_draw_leaders(spec, episode, omitted, random) for _ in range(2))
    simulation.replace_leaders(first_view, tuple(earlier))  # for the views of the delay
    # A fixed position in the views would also fix that of an earlier start, which biases a test.
    is_later = exposure is not None and episode.has_start_before(exposure.window_s[0])
    clock = AdvisorClock(start_us)
    if (advisor := simulation.advisor) and not spec.advisor.is_external:
        advisor.source.compute_answer = clock.wrap_advisor(advisor.source.compute_answer)
    if delay_us := 1000 * fork_id.alignment_ms:
        simulation.delay_schedule(start_us, delay_us)
        simulation.run_until(start_us + delay_us)
    elif episode.can_delay:
        aligned = omitted if is_later else exposure
        delay_us = _delay_episode(simulation, spec, episode, aligned, random)
    clock.delay_us = delay_us
    round_number = max(simulation.find_highest_round(), 1)
    delayed_view = layout.get_view(round_number) + lead_count
    if exposure is not None:
        views = range(delayed_view, delayed_view + len(leaders))
        round_s = simulation.now_us / 1e6 / round_number
        list_views = partial(
            _list_overlapping_views, layout, views, round_number, round_s, start_us / 1e6
        )
        for view in _select_faulty_views(
            exposure, episode, list_views, spec.cluster.base_timeout_ms / 1000
        ):
            leaders[view - delayed_view] = random.choice(exposure.nodes)
    leaders = [*islice(cycle(earlier), delayed_view - first_view), *leaders]
    simulation.replace_leaders(first_view, tuple(leaders))
    heights = (statuses[x].committed_height if x in statuses else 0 for x in range(node_count))
    return ForkRecord(
        id=fork_id,
        first_view=first_view,
        leaders=tuple(leaders),
        heights=tuple(heights),
        start_us=start_us,
        delay_us=delay_us,
    )


def _draw_leaders(
    spec: ExperimentSpec, episode: Episode, exposure: Exposure | None, random: Random
) -> list[int]:
    """Omit the nodes of `exposure`: a further one could set the longest gap of both arms."""
    node_count = spec.cluster.node_count
    schedule = LeaderSchedule(replace(build_cluster_config(spec), seed=random.getrandbits(56)))
    view_count = ceil((episode.deadline_s - episode.start_s) / get_view_duration_s(spec))
    offset = random.randrange(node_count**2)
    views = range(offset, offset + min(view_count, _MAX_VIEW_COUNT))
    excluded = frozenset(exposure.nodes if exposure else ())
    others = [node for node in range(node_count) if node not in excluded]
    leaders = map(schedule.get_baseline_leader, views)
    return [random.choice(others) if node in excluded else node for node in leaders]


def _delay_episode(
    simulation: Simulation,
    spec: ExperimentSpec,
    episode: Episode,
    exposure: Exposure | None,
    random: Random,
) -> int:
    """Run without the schedule for up to one cycle of views, and return for how long.

    Both arms wait for one random position in the cycle, so equal advice gives equal results. A
    disturbance that the episode ends must last equally long in both, so they wait equally long.
    """
    start_us, round_us = simulation.now_us, 1000 * estimate_round_duration_ms(spec)
    layout = spec.cluster.views
    cycle_count = RESERVED_VIEW_PERIOD * layout.round_count
    target_round = random.randrange(cycle_count)
    offset_us = random.randrange(round_us)
    if exposure is not None:  # it begins late in an early round of a reserved view: the worst case
        lead_us = round(1e6 * (exposure.window_s[0] - episode.fork_time_s))
        offset_us = (-lead_us - offset_us // 3) % round_us
        first_round = layout.get_last_round(RESERVED_VIEW_PERIOD - 1) + 1
        round_index = target_round % ceil(layout.round_count / 2)
        target_round = first_round + round_index - (lead_us + offset_us - 1) // round_us
    delay_us = random.randrange(cycle_count * round_us)
    # Rounds can take longer than their estimate.
    max_delay_us = delay_us // 2 + (cycle_count + 3) * round_us
    simulation.delay_schedule(start_us, max_delay_us)
    if not episode.ends_earlier_disturbance:
        # The offset counts from an exact entry. From a poll, each arm would keep its run's phase
        # against the polls in all of its forks. The preceding round leaves time for the last step.
        last_us = start_us + max_delay_us - 2 * round_us
        entry_us = simulation.run_until_entry(
            lambda x: (x + 1 - target_round) % cycle_count == 0, last_us, round_us // 2
        )
        delay_us = min(entry_us or last_us, last_us) + round_us + offset_us - start_us
    simulation.run_until(start_us + delay_us)
    simulation.delay_schedule(start_us, delay_us - max_delay_us)
    return delay_us


@dataclass
class AdvisorClock:
    """Stops a built-in advisor's clock during a fork's delay, because it knows the schedule."""

    start_us: int
    delay_us: int = NEVER  # until the delay has ended

    def wrap_advisor(self, compute_answer: AnswerFunction) -> AnswerFunction:
        def compute_delayed_answer(observation: Observation) -> Answer:
            now_us = observation.time_us
            time_us = min(now_us, max(self.start_us, now_us - self.delay_us))
            return replace(compute_answer(replace(observation, time_us=time_us)), time_us=now_us)

        return compute_delayed_answer


def _select_faulty_views(
    exposure: Exposure,
    episode: Episode,
    list_views: Callable[[float, float], list[int]],
    timeout_s: float,
) -> Iterator[int]:
    """A reserved view is preferred, because advice cannot replace its leader."""
    views = list_views(*exposure.window_s)
    yield (view := next(filter(is_reserved_view, views), views[0]))
    # The fault may end, or reputation may skip its nodes, before a late reserved view.
    if (exposure.is_short or not episode.can_delay) and view > views[0] + 1:
        yield views[0]
    if exposure.repeat_window_s is not None:  # the first failed view delays the later ones
        views = list_views(*(time_s - timeout_s for time_s in exposure.repeat_window_s))
        yield next(filter(is_reserved_view, views), views[0])


def _list_overlapping_views(
    layout: ViewLayout,
    views: range,
    round_number: int,
    round_s: float,
    now_s: float,
    start_s: float,
    end_s: float,
) -> list[int]:
    """Return at least one. `now_s` omits the fork's delay, as the episode's times do."""
    starts_s = {
        x: now_s + (layout.get_last_round(x - 1) + 0.5 - round_number) * round_s for x in views
    }
    first_s = start_s - 0.75 * layout.round_count * round_s
    inside = [view for view in views if first_s <= starts_s[view] < end_s - round_s]
    return inside or [max((x for x in views if starts_s[x] <= start_s), default=views[0])]


class _ReseedingCopier(GraphCopier):
    def __init__(self, seed: int) -> None:
        super().__init__(Path("/nonexistent"), Path())
        self._seeds = (f"{seed}/{index}" for index in count())

    def _create_copy(self, item: Any) -> Any:
        return Random(next(self._seeds)) if type(item) is Random else super()._create_copy(item)


def build_withdrawing_answer(observation: Observation) -> Answer:
    """Its hint has no values. Without a guard, only another hint ends the one in force."""
    hint = msgspec.json.encode(Hint(observation.round))
    return Answer(observation.time_us, observation.round, 0, [hint])


def reseed_advisor(compute_answer: AnswerFunction, seed: int) -> AnswerFunction:
    """Return a copy of a built-in advisor that has its state, and other random numbers."""
    return _ReseedingCopier(seed).copy_object(compute_answer)
