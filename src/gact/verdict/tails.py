"""Counts the losses and gains of a difference, so that no mild gain offsets a severe loss.

The *tail* of a loss has the losses that are at least as bad, and the gains in which the control is
not materially better than that loss. journal/tail-and-timed-harms.md has the alternatives.
"""

from collections.abc import Sequence
from typing import NamedTuple

from gact.verdict.metrics import Metric
from gact.verdict.results import PairValues


class Tail(NamedTuple):
    losses: list[PairValues]
    gains: list[PairValues]

    @property
    def counts(self) -> tuple[int, int]:
        return len(self.losses), len(self.gains)


def list_tails(trials: Sequence[PairValues], metric: Metric) -> list[Tail]:
    """Return them from the worst loss down. Of tails with equal gains, only the last is listed.

    Equal arms have as many losses as gains beyond any value. A tail's gains reach further down
    than its losses, so its sign test is conservative.
    """
    losses = [item for item in trials if is_loss(item, metric)]
    gains = [item for item in trials if metric.compute_excess(item.control, item.advised) > 0]
    losses.sort(key=lambda item: -metric.sign * item.advised)
    gains.sort(key=lambda item: -metric.sign * item.control)
    loss_counts, gain_count = dict[int, int](), 0
    for loss_count, loss in enumerate(losses, 1):
        while (
            gain_count < len(gains)
            and metric.compute_excess(loss.advised, gains[gain_count].control) <= 0
        ):
            gain_count += 1
        loss_counts[gain_count] = loss_count
    return [Tail(losses[:count], gains[:index]) for index, count in loss_counts.items()]


def is_loss(trial: PairValues, metric: Metric) -> bool:
    return metric.compute_excess(trial.advised, trial.control) > 0
