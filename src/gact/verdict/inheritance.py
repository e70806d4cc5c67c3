"""What all forks of a run inherit from it, and whether that explains their losses.

journal/inherited-accidents.md has the alternatives.
"""

from collections.abc import Sequence
from typing import Literal

from gact.faults.episodes import LEAD_IN_VIEW_COUNT, Episode, get_view_duration_s
from gact.verdict.comparison import Comparison, ForkCounts, ForkGroup
from gact.verdict.confirmation import FORK_SURPLUS_PROBABILITY, compute_surplus_probability
from gact.verdict.metrics import Metric
from gact.verdict.results import PairValues
from gact.verdict.summary import ArmSummary

LossCause = Literal["advice", "past", "unknown"]


def are_forks_independent(comparison: Comparison, pair_index: int, start_s: int) -> bool:
    """Return whether the forks inherit no known accident.

    Without a delay, they inherit each run's position in the views. An active fault of the leader
    has selected its node in each run.
    """
    episode = comparison.episodes[start_s]
    return (
        episode.can_delay
        and not any(
            fault.spec.targets_leader
            and not fault.spec.follow_leader
            and fault.window_s[0] <= episode.fork_time_s < fault.window_s[1]
            for fault in comparison.spec.draw_schedule().faults
        )
        and not does_delay_add_advice(comparison, pair_index, start_s)
        and not _is_stall_inherited(comparison, pair_index, episode)
    )


def _is_stall_inherited(comparison: Comparison, pair_index: int, episode: Episode) -> bool:
    """A backlog and a lagging node count too.

    A fork's first views always have the run's own leaders, so it repeats the run's stalls there,
    unless a delayed start causes those.
    """
    pair, view_s = comparison.pairs[pair_index], get_view_duration_s(comparison.spec)
    lead_s = LEAD_IN_VIEW_COUNT * view_s
    # A start also delays the commands that are in flight.
    starts_s = [x.time_s - lead_s for x in episode.transitions if not x.is_end]
    end_s = min([episode.fork_time_s + episode.probe_view_count * view_s + lead_s, *starts_s])
    usual_ms = min(arm.metrics.latency_p50_ms for arm in pair)
    limit_us = 1000 * comparison.metrics["latency_p999_ms"].compute_threshold(usual_ms)
    return any(
        duration_us > max(limit_us, 1_000_000 * (episode.fork_time_s - second - 1))
        for arm in pair
        for name in ("latency_p999_us", "commit_gap_us", "node_lag_us")
        for second, duration_us in enumerate(
            arm.series[name][: max(episode.fork_time_s, int(end_s))]
        )
    )


def does_delay_add_advice(comparison: Comparison, pair_index: int, start_s: int) -> bool:
    """Return whether a delayed fork applies advice, although its run does not at the onset.

    The guard counts the rounds of the delay toward its success streak.
    """
    run, episode = comparison.pairs[pair_index][0], comparison.episodes[start_s]
    second, is_advised = _find_onset_mode(run, episode)
    return is_advised is False and any(
        mode and time_s >= second
        for stratum in (False, True)
        for group in [ForkGroup(pair_index, start_s, stratum)]
        for modes in _list_delayed_modes(run, episode, group, comparison.fork_counts)
        for time_s, mode in modes.items()
    )


def does_delay_remove_advice(
    run: ArmSummary, episode: Episode, group: ForkGroup, fork_counts: ForkCounts
) -> bool:
    """Return whether `run` is advised at the onset, and at least half of the forks `group` are not.

    A built-in advisor repeats one answer during the delay, which may be a miss.
    """
    second, is_advised = _find_onset_mode(run, episode)
    tables = _list_delayed_modes(run, episode, group, fork_counts)
    return (
        bool(is_advised)
        and not run.manifest.spec.advisor.is_external
        and 0 < len(tables) == fork_counts[group]
        and 2 * sum(modes.get(second) is False for modes in tables) >= len(tables)
    )


def _find_onset_mode(run: ArmSummary, episode: Episode) -> tuple[int, bool | None]:
    """Return the last whole second before the onset, and whether most nodes were advised in it.

    The mode is None if no node evaluated advice in that second.
    """
    lead_s = LEAD_IN_VIEW_COUNT * get_view_duration_s(run.manifest.spec)
    onset_s = min((x.time_s for x in episode.transitions), default=episode.start_s + lead_s)
    second = max(0, int(onset_s) - 1)
    count, advised_count = (
        sum(run.series[name][second : second + 1])
        for name in ("evaluation_count", "advised_evaluation_count")
    )
    return second, 2 * advised_count > count if count else None


def _list_delayed_modes(
    run: ArmSummary, episode: Episode, group: ForkGroup, fork_counts: ForkCounts
) -> list[dict[int, bool]]:
    if group.is_undelayed or not episode.can_delay:
        return []
    fork_ids = set(map(group.build_fork_id, range(fork_counts.get(group, 0))))
    return list({x.fork_id: x.modes for x in run.samples if x.fork_id in fork_ids}.values())


def find_loss_cause(
    forks: Sequence[PairValues], withdrawn: dict[int, float], metric: Metric, is_at_limit: bool
) -> LossCause:
    """Return why `forks` lose. `withdrawn` has, by draw, the advised run's value without advice.

    Such a fork shares every accident of the advised one, so only advice separates the two. If it
    loses against the control too, the cause precedes the fork: chance, or earlier advice.
    """
    triples = [
        (item, withdrawn[item.draw_index])
        for item in forks
        if item.draw_index is not None and item.draw_index in withdrawn
    ]
    advice_probability = compute_surplus_probability(
        [PairValues(item.index, item.advised, value) for item, value in triples], metric
    )
    past_probability = compute_surplus_probability(
        [PairValues(item.index, value, item.control) for item, value in triples], metric
    )
    if advice_probability < FORK_SURPLUS_PROBABILITY:
        return "advice"
    if past_probability < FORK_SURPLUS_PROBABILITY:
        return "past"
    if not is_at_limit:
        return "unknown"
    return "advice" if advice_probability < past_probability else "past"
