"""What all forks of a run inherit from it, and whether that explains their losses.

journal/inherited-accidents.md has the alternatives.
"""

from collections.abc import Sequence
from typing import Literal

from gact.faults.episodes import LEAD_IN_VIEW_COUNT, Episode, get_view_duration_s
from gact.verdict.comparison import Comparison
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
        and not does_delay_extend_streak(comparison.pairs[pair_index][0], episode)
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


def does_delay_extend_streak(run: ArmSummary, episode: Episode) -> bool:
    """Return whether a delayed fork may apply advice at an onset at which `run` does not.

    The guard counts the rounds of the delay toward its success streak.
    """

    def get_count(name: str, time_s: float) -> int:
        """Return that of the last whole second before `time_s`, or else of the first second."""
        second = max(0, int(time_s) - 1)
        return sum(run.series.get(f"{name}_count", [])[second : second + 1])

    lead_s = LEAD_IN_VIEW_COUNT * get_view_duration_s(run.manifest.spec)
    onset_s = min((x.time_s for x in episode.transitions), default=episode.start_s + lead_s)
    accepted_count = get_count("shadow_accepted_hint", episode.fork_time_s)
    return (
        episode.can_delay
        and accepted_count > 2 * get_count("rejected_hint", episode.fork_time_s)
        and 2 * get_count("advised_evaluation", onset_s) <= get_count("evaluation", onset_s)
    )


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
