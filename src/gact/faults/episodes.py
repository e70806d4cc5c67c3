"""Cuts the scheduled disturbances into episodes, and plans the forks of a run.

An episode covers the start or the end of a disturbance, and any transitions that follow closely.
An interior episode lies within a long disturbance of few nodes, and lets one of them lead. A local
one is an interior episode at a time that a verdict chooses. Episodes depend only on the
specification, so both arms have the same ones. journal/episodes.md has why.
"""

from bisect import bisect, bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import accumulate, chain, count
from math import ceil, floor
from typing import NamedTuple

from msgspec.structs import replace

from gact.core.views import RESERVED_VIEW_PERIOD
from gact.faults.round_durations import estimate_round_duration_ms
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.faults import SIGNAL_KINDS, ByzantineSpec, FaultSpec
from gact.spec.simulator import ForksSpec

LEAD_IN_VIEW_COUNT = 2  # from an episode's start to the first view of a fork's leader order
# To the view that a local episode repeats. Its forks must not inherit that view from their run.
LOCAL_LEAD_VIEW_COUNT = LEAD_IN_VIEW_COUNT + 2
_EXPOSED_VIEW_COUNT = RESERVED_VIEW_PERIOD + 1  # under a disturbance; one of them is reserved
# In base timeouts, after a transition.
_START_TIMEOUT_COUNT, _END_TIMEOUT_COUNT = 4, 2  # to the end of the window
_MERGED_TIMEOUT_COUNT = 5
_MAX_OUTAGE_TIMEOUT_COUNT = 30  # to an end in the same episode, if no quorum is left until then
_REPEAT_TIMEOUT_COUNTS = 7, 12
_DEADLINE_TIMEOUT_COUNT = 15
_INTERIOR_PERIOD_TIMEOUT_COUNT = 2 * _REPEAT_TIMEOUT_COUNTS[0]  # a faulty node leads twice in each
_END_VIEW_COUNT = 2  # of a fork's leader order before an end, if no stratum needs more
_LOCAL_OFFSET_VIEW_FRACTIONS = 0, -0.6, 0.6  # a verdict knows a time only to a second
_MAX_SAMPLE_COUNT = 16  # of the episodes that differ only in settings
# Above this probability, the unconstrained orders meet a faulty leader often enough.
_MAX_STRATUM_PROBABILITY = 0.6
# Faults and payloads lengthen short rounds many times, so that probability assumes at least this.
_MIN_STRATUM_ROUND_S = 0.4
# In a first pair, over both strata. The episodes with a start share a total.
_END_FORK_COUNT, _MIN_START_FORK_COUNT, _MAX_START_FORK_COUNT, _TOTAL_START_FORK_COUNT = 1, 4, 8, 16
_FAULTY_LEADER_FORK_COUNT = 2  # at most, unless more sets of nodes are exposed
_STOPPING_KINDS = (*SIGNAL_KINDS, "partition", "silent")
# Their nodes answer probes, as do those with so little added latency or packet loss.
_RESPONSIVE_BEHAVIORS = frozenset(
    {"censor", "corrupt-sync", "forge-command", "slow-leader", "withhold-payload"}
)
_MAX_RESPONSIVE_DELAY_TIMEOUT_FRACTION, _MAX_RESPONSIVE_LOSS_FRACTION = 0.1, 0.02


class Transition(NamedTuple):
    time_s: float
    is_end: bool  # the end of the load also ends a disturbance that outlasts it
    kind: str
    window_s: tuple[float, float]  # of the disturbance
    nodes: tuple[int, ...]  # empty if the leader order cannot choose among them
    settings: str = ""  # equal for two disturbances if they differ only in their start or draws
    can_silence: bool = False  # its nodes may leave probes unanswered


class Exposure(NamedTuple):
    """A part of an episode in which a fork's leader order can let one of `nodes` lead."""

    window_s: tuple[float, float]
    nodes: tuple[int, ...]
    is_short: bool  # the disturbance may end during a stall that starts late in the window
    probability: float  # that an unconstrained order does so
    # If the disturbance lasts, one leads again here, and meets an advisor's reaction to the first.
    repeat_window_s: tuple[float, float] | None


class Episode(NamedTuple):
    window_s: tuple[int, int]  # it measures what begins in this window
    deadline_s: int  # a fork ends here even if the cluster has not recovered
    transitions: tuple[Transition, ...]  # empty in a scheduled interior episode
    exposures: tuple[Exposure, ...]  # empty if it has no stratum in which a faulty node leads
    fork_time_s: int
    probe_view_count: int = 0  # between `fork_time_s` and its window
    # Each fork delays the schedule, so that it does not inherit its run's position in the views.
    can_delay: bool = False
    is_interior: bool = False  # only forks measure it, and they measure no recovery time
    faulty_leader_probability: float = 0  # that an unconstrained order meets any of `exposures`

    @property
    def start_s(self) -> int:
        return self.window_s[0]

    def get_end_s(self, has_faulty_leader: bool) -> int:
        """Return the end of what a fork of this stratum measures."""
        windows_s = (item.repeat_window_s for item in self.exposures if has_faulty_leader)
        return max(ceil(window_s[1]) for window_s in (self.window_s, *windows_s) if window_s)

    @property
    def has_start(self) -> bool:
        return not all(item.is_end for item in self.transitions)

    def get_exposure(self, draw_index: int) -> Exposure:
        """Return that of a fork in the stratum. The draws cycle through them."""
        return self.exposures[draw_index % len(self.exposures)]

    def has_start_before(self, time_s: float) -> bool:
        return any(not item.is_end and item.time_s < time_s for item in self.transitions)

    @property
    def ends_earlier_disturbance(self) -> bool:
        return any(x.is_end and x.window_s[0] <= self.fork_time_s for x in self.transitions)


def list_episodes(spec: ExperimentSpec) -> list[Episode]:
    """The result is in order of time. A shorter `duration_s` changes only the last ones."""
    transitions = sorted(_iterate_transitions(spec))
    episodes = {item.start_s: item for item in _list_transition_episodes(spec, transitions)}
    for group in _list_interior_groups(spec, transitions):
        first_s = floor(group[0].time_s - LEAD_IN_VIEW_COUNT * get_view_duration_s(spec))
        start_s = next(x for x in count(first_s) if x not in episodes)  # it identifies the forks
        episode = _build_episode(spec, start_s, group)
        if episode.exposures:
            episodes[start_s] = episode._replace(transitions=(), is_interior=True)
    return _schedule_forks(spec, transitions, sorted(episodes.values()))


def build_local_episode(spec: ExperimentSpec, start_s: int) -> Episode:
    """In its stratum, a faulty node leads at about the time that it repeats."""
    transitions, view_s = sorted(_iterate_transitions(spec)), get_view_duration_s(spec)
    time_s = start_s + LOCAL_LEAD_VIEW_COUNT * view_s
    exposures = tuple(
        exposure
        for offset in _LOCAL_OFFSET_VIEW_FRACTIONS
        for exposure in _iterate_view_exposures(spec, transitions, time_s + offset * view_s)
    )
    end_s = ceil(time_s + _get_tail_s(spec, is_end=True))
    deadline_s = ceil(time_s + _DEADLINE_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000)
    inside = tuple(item for item in transitions if start_s < item.time_s < end_s)
    episode = Episode(
        (start_s, end_s), max(end_s, deadline_s), inside, exposures, start_s, is_interior=True
    )
    return _schedule_forks(spec, transitions, [episode])[0]


def _iterate_view_exposures(
    spec: ExperimentSpec, transitions: list[Transition], time_s: float
) -> Iterator[Exposure]:
    """Yield one of the view at `time_s` for each kind of disturbance that is active then."""
    window_s = time_s, time_s + get_view_duration_s(spec) / 2
    nodes = defaultdict[str, set[int]](set)
    for item in transitions:
        if item.window_s[0] < window_s[1] and time_s < item.window_s[1]:
            nodes[item.kind].update(item.nodes)
    for items in sorted({tuple(sorted(x)) for x in nodes.values() if _is_minority(spec, len(x))}):
        yield Exposure(window_s, items, False, len(items) / spec.cluster.node_count, None)


def list_minority_windows_s(spec: ExperimentSpec) -> list[tuple[str, tuple[float, float]]]:
    """Return the kind and the window of each disturbance that a local episode can expose."""
    return [
        (item.kind, (item.window_s[0], item.time_s))
        for item in _iterate_transitions(spec)
        if item.is_end and _is_minority(spec, len(item.nodes))
    ]


def _is_minority(spec: ExperimentSpec, node_count: int) -> bool:
    return 0 < node_count <= _MAX_STRATUM_PROBABILITY * spec.cluster.node_count


def _schedule_forks(
    spec: ExperimentSpec, transitions: list[Transition], episodes: list[Episode]
) -> list[Episode]:
    ends_s = [item.time_s for item in transitions if item.is_end]
    return [
        episode._replace(
            can_delay=_can_delay(spec, ends_s, episode),
            faulty_leader_probability=_compute_union_probability(spec, episode.exposures),
        )
        for episode in _add_probe_times(spec, transitions, episodes)
    ]


def _compute_union_probability(spec: ExperimentSpec, exposures: Iterable[Exposure]) -> float:
    """A view meets an exposure if it starts in its window, or less than one view before it."""
    view_s, changes = get_view_duration_s(spec), []
    for item in exposures:
        changes += [(item.window_s[0] - view_s, 1, item.nodes), (item.window_s[1], -1, item.nodes)]
    counts, exposed_count, previous_s, probability = Counter[int](), 0, 0.0, 1.0
    for time_s, step, nodes in sorted(changes):
        if exposed_count:
            view_count = (time_s - previous_s) / view_s
            probability *= (1 - exposed_count / spec.cluster.node_count) ** view_count
        for node in nodes:
            exposed_count += bool(counts[node] + step) - bool(counts[node])
            counts[node] += step
        previous_s = time_s
    return 1 - probability


def _can_delay(spec: ExperimentSpec, ends_s: list[float], episode: Episode) -> bool:
    """A delay must not move the window past the load, or lengthen an earlier disturbance."""
    first_s = episode.transitions[0].time_s if episode.transitions else episode.start_s + 1
    return (
        bisect(ends_s, episode.fork_time_s) == bisect_left(ends_s, first_s)
        and episode.window_s[1] + get_cycle_duration_s(spec) <= spec.duration_s
        and all(item.kind != "burst" for item in episode.transitions)
    )


def _add_probe_times(
    spec: ExperimentSpec, transitions: list[Transition], episodes: list[Episode]
) -> Iterator[Episode]:
    """Under leader reputation, fork earlier if a node may already be silent.

    It must be probed before its turn in the new order, as it would be in any real one.
    """
    cluster, view_s = spec.cluster, get_view_duration_s(spec)
    wait_ms = max(cluster.base_timeout_ms, spec.guard.timeout_envelope_ms[1])
    times_ms = wait_ms, cluster.base_timeout_ms, cluster.min_round_interval_ms
    view_count = (
        cluster.views.count_lookahead_views(*(1000 * x for x in times_ms)) + 1 - LEAD_IN_VIEW_COUNT
    )
    has_probes = cluster.leader_schedule == "reputation"
    windows_s = sorted(x.window_s for x in transitions if has_probes and x.can_silence)
    last_ends_s = [0, *accumulate((end_s for _, end_s in windows_s), max)]
    for episode in episodes:
        started_count = bisect(windows_s, (episode.start_s + view_s,))
        if last_ends_s[started_count] > episode.start_s:
            probe_view_count = min(view_count, floor(episode.start_s / view_s))
            fork_time_s = max(0, round(episode.start_s - probe_view_count * view_s))
            episode = episode._replace(fork_time_s=fork_time_s, probe_view_count=probe_view_count)
        yield episode


def _list_transition_episodes(spec: ExperimentSpec, transitions: list[Transition]) -> list[Episode]:
    timeout_s, view_s = spec.cluster.base_timeout_ms / 1000, get_view_duration_s(spec)
    end_leads_s = [
        (LEAD_IN_VIEW_COUNT + x) * view_s for x in (_EXPOSED_VIEW_COUNT, _END_VIEW_COUNT)
    ]
    merged_s = max(_MERGED_TIMEOUT_COUNT * timeout_s, end_leads_s[0], 2)
    groups: list[list[Transition]] = []
    for transition in transitions:
        is_near = groups and transition.time_s <= groups[-1][0].time_s + merged_s
        if not (is_near or (groups and _ends_short_outage(spec, transition, groups[-1][0]))):
            groups.append([])
        groups[-1].append(transition)
    episodes: list[Episode] = []
    for group in groups:
        first_s, previous_s = group[0].time_s, episodes[-1].window_s if episodes else (-1, 0)
        start_s = floor(first_s - LEAD_IN_VIEW_COUNT * view_s)
        long_s, short_s = (
            max(min(start_s, max(floor(first_s - lead_s), previous_s[1])), previous_s[0] + 1)
            for lead_s in (end_leads_s if group[0].is_end else (0, 0))
        )
        # A faulty node can lead only before an end. Only its stratum needs a reserved view there.
        episode = _build_episode(spec, long_s, group)
        if not episode.exposures:
            window_s = short_s, episode.window_s[1]
            episode = episode._replace(window_s=window_s, fork_time_s=short_s)
        episodes.append(episode)
    return episodes


def _ends_short_outage(spec: ExperimentSpec, item: Transition, first: Transition) -> bool:
    """Whether `item` ends an outage from `first` on. A fork within it would inherit its stall."""
    max_duration_s = _MAX_OUTAGE_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000
    return (
        item.kind in _STOPPING_KINDS
        and len(item.nodes) > spec.cluster.get_f()
        and item.is_end
        and 0 < first.time_s <= item.window_s[0]
        and item.time_s <= first.time_s + max_duration_s
    )


def _list_interior_groups(
    spec: ExperimentSpec, transitions: list[Transition]
) -> list[list[Transition]]:
    """At regular times, treat each kind of disturbance that lasts as if it started there."""
    timeout_s, tail_s = spec.cluster.base_timeout_ms / 1000, _get_tail_s(spec, is_end=False)
    period_s = max(_INTERIOR_PERIOD_TIMEOUT_COUNT * timeout_s, 3 * ceil(tail_s))
    groups = defaultdict[float, dict[str, list[Transition]]](lambda: defaultdict(list))
    for item in (x for x in transitions if x.is_end and x.nodes):
        # The episodes of its start and of its end cover the rest.
        first_s, last_s = item.window_s[0] + tail_s, item.time_s - period_s / 2
        for index in range(ceil(first_s / period_s), floor(last_s / period_s) + 1):
            groups[index * period_s][item.kind].append(item)

    def merge_items(time_s: float, items: list[Transition]) -> Transition:
        window_s = time_s, min(item.window_s[1] for item in items)
        nodes = tuple(sorted({node for item in items for node in item.nodes}))
        return Transition(time_s, False, items[0].kind, window_s, nodes)

    return [
        [merge_items(time_s, items) for _, items in sorted(by_kind.items())]
        for time_s, by_kind in sorted(groups.items())
    ]


def _build_episode(spec: ExperimentSpec, start_s: int, group: list[Transition]) -> Episode:
    end_s = ceil(max(item.time_s + _get_tail_s(spec, item.is_end) for item in group))
    deadline_s = group[-1].time_s + _DEADLINE_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000
    exposures = tuple(dict.fromkeys(_iterate_exposures(spec, (start_s, end_s), group)))
    return Episode((start_s, end_s), max(end_s, ceil(deadline_s)), tuple(group), exposures, start_s)


def _get_tail_s(spec: ExperimentSpec, is_end: bool) -> float:
    """Return the time from a transition to the end of its episode's window."""
    timeout_s = spec.cluster.base_timeout_ms / 1000
    if is_end:
        return _END_TIMEOUT_COUNT * timeout_s
    return max(_START_TIMEOUT_COUNT * timeout_s, _EXPOSED_VIEW_COUNT * get_view_duration_s(spec))


def sample_episodes(episodes: list[Episode]) -> list[Episode]:
    """Return the first and the last of each set of similar episodes, and all interior ones.

    The first meets full budgets, and the last meets the advice that the advisor has learned.
    """
    edges = [episode for episode in episodes if not episode.is_interior]
    return sorted(
        {
            *_select_first_and_last(edges, lambda item: (item.kind, len(item.nodes))),
            *_select_evenly(_select_first_and_last(edges, lambda item: item.settings)),
            *(episode for episode in episodes if episode.is_interior),
        }
    )


def _select_first_and_last(
    episodes: list[Episode], get_key: Callable[[Transition], object]
) -> list[Episode]:
    sets = defaultdict[object, list[Episode]](list)
    for episode in episodes:
        key = frozenset((item.is_end, get_key(item)) for item in episode.transitions)
        sets[key].append(episode)
    return sorted({items[index] for items in sets.values() for index in (0, -1)})


def _select_evenly(episodes: list[Episode]) -> list[Episode]:
    sample_count = min(len(episodes), _MAX_SAMPLE_COUNT)
    return [episodes[int((x + 0.5) * len(episodes) / sample_count)] for x in range(sample_count)]


def plan_forks(spec: ExperimentSpec) -> tuple[ForksSpec, ...]:
    """Return the forks of the run `spec`. Those of a control serve every advisor."""
    if spec.simulator.forks is not None:
        return spec.simulator.forks
    is_compared = spec.advisor.kind != "none" or spec == build_control_spec(spec)
    if not is_compared or spec.verdict.max_replicate_count == 0:
        return ()
    episodes, forks = sample_episodes(list_episodes(spec)), list[ForksSpec]()
    start_count = _TOTAL_START_FORK_COUNT // max(1, sum(item.has_start for item in episodes))
    start_count = min(max(start_count, _MIN_START_FORK_COUNT), _MAX_START_FORK_COUNT)
    for episode in episodes:
        total = start_count if episode.has_start else _END_FORK_COUNT
        led_count = min(total // 2, _FAULTY_LEADER_FORK_COUNT) if episode.exposures else 0
        free_count = total - led_count
        if episode.is_interior:
            free_count = led_count = 0
        led_count = max(led_count, len(episode.exposures))
        forks += (
            ForksSpec(start_s=episode.start_s, has_faulty_leader=stratum, count=fork_count)
            for stratum, fork_count in ((False, free_count), (True, led_count))
            if fork_count
        )
        # Its clock ignores a fork's delay. The run itself is such a trial of the other stratum.
        if spec.advisor.is_external and episode.can_delay and episode.has_start and led_count:
            forks.append(replace(forks[-1], count=len(episode.exposures), is_undelayed=True))
    return tuple(forks)


def estimate_fork_duration_s(spec: ExperimentSpec) -> int:
    """Return the simulated time of all forks of the run `spec`."""
    episodes = {episode.start_s: episode for episode in list_episodes(spec)}
    return sum(
        item.count * compute_fork_duration_s(spec, episode, item.has_faulty_leader)
        for item in plan_forks(spec)
        if (episode := episodes.get(item.start_s))
    )


def compute_fork_duration_s(spec: ExperimentSpec, episode: Episode, has_faulty_leader: bool) -> int:
    """Return the mean simulated time of a fork that recovers at once."""
    delay_s = episode.can_delay * round(get_cycle_duration_s(spec) / 2)
    return episode.get_end_s(has_faulty_leader) - episode.fork_time_s + delay_s


def get_view_duration_s(spec: ExperimentSpec) -> float:
    """Return an estimate for a view without disturbances."""
    return spec.cluster.views.round_count * estimate_round_duration_ms(spec) / 1000


def get_cycle_duration_s(spec: ExperimentSpec) -> float:
    """Return the estimated time from one reserved view to the next."""
    return RESERVED_VIEW_PERIOD * get_view_duration_s(spec)


def _iterate_transitions(spec: ExperimentSpec) -> Iterator[Transition]:
    """A start at time zero precedes all advice."""
    for kind, (start_s, end_s), nodes, settings, can_silence in _iterate_disturbances(spec):
        if start_s < spec.duration_s:
            start = Transition(start_s, False, kind, (start_s, end_s), nodes, settings, can_silence)
            if start_s > 0:
                yield start
            yield start._replace(time_s=min(end_s, spec.duration_s), is_end=True)


def _iterate_disturbances(
    spec: ExperimentSpec,
) -> Iterator[tuple[str, tuple[float, float], tuple[int, ...], str, bool]]:
    schedule, get_settings = spec.draw_schedule(), cache(describe_entry)
    for fault in schedule.faults:
        minorities = sorted(fault.groups, key=len)[:-1]
        nodes = tuple(sorted(chain(*minorities))) if fault.groups else fault.nodes
        can_silence = _can_silence(fault.spec, spec.cluster.base_timeout_ms)
        yield fault.spec.kind, fault.window_s, nodes, get_settings(fault.spec), can_silence
    for entry in schedule.byzantine:
        can_silence = entry.spec.behavior not in _RESPONSIVE_BEHAVIORS
        for window_s in entry.windows_s:
            yield entry.spec.behavior, window_s, entry.nodes, get_settings(entry.spec), can_silence
    times_s, multipliers = spec.load.list_rate_segments(spec.duration_s)
    for start_s, end_s in spec.load.list_burst_windows_s(spec.duration_s):
        multiplier = multipliers[bisect(times_s, start_s, hi=len(multipliers)) - 1]
        yield "burst", (start_s, end_s), (), f"{multiplier} for {end_s - start_s:.3f} s", False


def _can_silence(fault: FaultSpec, base_timeout_ms: int) -> bool:
    if fault.kind == "latency":
        max_delay_ms = _MAX_RESPONSIVE_DELAY_TIMEOUT_FRACTION * base_timeout_ms
        return fault.delay_ms + fault.jitter_ms > max_delay_ms
    return fault.kind != "packet_loss" or fault.loss_fraction > _MAX_RESPONSIVE_LOSS_FRACTION


def describe_entry(entry: FaultSpec | ByzantineSpec) -> str:
    """The result is equal for entries that differ only in their start."""
    return repr(replace(entry, window_s=(0, round(entry.window_s[1] - entry.window_s[0], 3))))


def _iterate_exposures(
    spec: ExperimentSpec, window_s: tuple[int, int], transitions: list[Transition]
) -> Iterator[Exposure]:
    timeout_s, view_s = spec.cluster.base_timeout_ms / 1000, get_view_duration_s(spec)
    slow_view_s = max(view_s, spec.cluster.views.round_count * _MIN_STRATUM_ROUND_S)
    for item in transitions:
        start_s = max(item.window_s[0], window_s[0] + LEAD_IN_VIEW_COUNT * view_s)
        end_s = min(item.window_s[1], window_s[1], spec.duration_s)
        if item.nodes and start_s < end_s:
            other_fraction = 1 - len(item.nodes) / spec.cluster.node_count
            probability, min_probability = (
                1 - other_fraction ** (1 + (end_s - start_s) / x) for x in (view_s, slow_view_s)
            )
            first_s, last_s = (item.time_s + x * timeout_s for x in _REPEAT_TIMEOUT_COUNTS)
            last_s = min(last_s, item.window_s[1], spec.duration_s)
            is_short = not item.is_end and item.window_s[1] < first_s
            # In a short disturbance, only an early leader shows the whole stall.
            has_others = len(item.nodes) < spec.cluster.node_count
            if min_probability <= _MAX_STRATUM_PROBABILITY or (is_short and has_others):
                repeat_window_s = (first_s, last_s) if end_s <= first_s < last_s else None
                yield Exposure((start_s, end_s), item.nodes, is_short, probability, repeat_window_s)
