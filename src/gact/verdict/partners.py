"""The control's fork with which a fork of the advised run is compared.

An undelayed fork keeps its run's position in the views. The control has no advisor whose clock
matters, so its fork waits for the same position, and equal advice gives equal results.
"""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise
from statistics import median

from msgspec.structs import replace

from gact.core.views import RESERVED_VIEW_PERIOD
from gact.evidence.forks import ForkId
from gact.faults.fork_times import EpisodeIndex
from gact.verdict.comparison import Pair
from gact.verdict.summary import ArmSummary

_STEPS_PER_ROUND = 8  # advised runs at one step share the control's forks


def find_partner_ids(pair: Pair, fork_ids: Iterable[ForkId]) -> dict[ForkId, ForkId]:
    """A fork with a new advisor has no partner of its own."""
    partner_ids = {item: item for item in fork_ids if not item.advisor_draw}
    if undelayed_ids := [item for item in partner_ids if item.is_undelayed]:
        episodes = EpisodeIndex(pair[0].manifest.spec)
        for item in undelayed_ids:
            time_us = 1_000_000 * episodes[item.start_s].fork_time_s
            partner_ids[item] = replace(item, alignment_ms=_compute_alignment_ms(pair, time_us))
    return partner_ids


def _compute_alignment_ms(pair: Pair, time_us: int) -> int:
    """Return how long after `time_us` the control reaches the advised run's position there."""
    cycle_count = RESERVED_VIEW_PERIOD * pair[1].manifest.spec.cluster.views.round_count
    height = bisect_right(pair[1].commit_times_us, time_us)
    times_us = pair[1].commit_times_us[max(0, height - cycle_count - 1) : height]
    if not (round_us := median([y - x for x, y in pairwise(times_us)] or [0])):
        return 0
    advised, control = (_compute_position(run, time_us, round_us) for run in pair)
    step_count = round(_STEPS_PER_ROUND * (advised - control)) % (_STEPS_PER_ROUND * cycle_count)
    return round(step_count * round_us / _STEPS_PER_ROUND / 1000)


def _compute_position(run: ArmSummary, time_us: int, round_us: float) -> float:
    """Return the round of the last committed block, plus the fraction of a round since then."""
    if not (height := bisect_right(run.commit_times_us[: len(run.commit_rounds)], time_us)):
        return 0
    elapsed_us = time_us - run.commit_times_us[height - 1]
    return run.commit_rounds[height - 1] + min(1, elapsed_us / round_us)
