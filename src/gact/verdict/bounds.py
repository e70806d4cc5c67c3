"""Upper bounds on the probability of a material loss, for one experiment or over several."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from math import ceil

from gact.verdict.results import BOUND_ERROR_PROBABILITY, HarmBound


def compute_upper_bound(trial_count: int, loss_count: int) -> float:
    """Return the Clopper-Pearson bound, rounded up. `trial_count` must not depend on the losses."""
    if loss_count == trial_count:
        return 1
    if loss_count == 0:  # the common case needs no slow import
        bound = 1 - BOUND_ERROR_PROBABILITY ** (1 / trial_count)
    else:
        from scipy.special import betaincinv

        bound = betaincinv(loss_count + 1, trial_count - loss_count, 1 - BOUND_ERROR_PROBABILITY)
    return ceil(10_000 * float(bound)) / 10_000


def pool_bounds(bounds: Iterable[HarmBound]) -> list[HarmBound]:
    """Add up the trials of each episode and stratum. A result bounds their mean probability."""
    groups = defaultdict[object, list[HarmBound]](list)
    for bound in bounds:
        groups[bound.episode_s, bound.has_faulty_leader].append(bound)
    pooled = []
    for group in groups.values():
        counts = sum(item.trial_count for item in group), sum(item.loss_count for item in group)
        # The stratum is likelier in a smaller cluster, whose trials may have all the losses.
        probability = max(item.stratum_probability for item in group)
        stratum = group[0].episode_s, group[0].has_faulty_leader, probability
        pooled.append(HarmBound(*stratum, *counts, compute_upper_bound(*counts)))
    return pooled


def find_weakest_bound(bounds: Iterable[HarmBound]) -> HarmBound | None:
    """Return the highest one of an episode's unconstrained trials, or else the whole run's."""
    unconstrained = (bound for bound in bounds if not bound.has_faulty_leader)
    return max(unconstrained, key=lambda x: (x.episode_s is not None, x.upper_bound), default=None)


def describe_bounds(bounds: Sequence[HarmBound]) -> str:
    """Describe the whole run's, the weakest episode's, and the weakest stratum's, weighted.

    Only the first covers the time between the episodes, and advice for a fixed time.
    """
    selected = [bound for bound in bounds if bound.episode_s is None]
    selected += filter(None, [find_weakest_bound(x for x in bounds if x.episode_s is not None)])
    texts = list(map(describe_bound, selected))
    if weighted := [x.stratum_probability * x.upper_bound for x in bounds if x.has_faulty_leader]:
        percent = ceil(100 * max(weighted))
        texts.append(
            f"in such forks, that of a loss which needs a faulty leader is at most {percent}%"
        )
    return "; ".join(texts)


def describe_bound(bound: HarmBound) -> str:
    subject, condition = "the whole run", ""
    if bound.episode_s is not None:
        subject = "the episode from {} s to {} s".format(*bound.episode_s)
        condition = ", given the runs' past and with delayed faults"
    return (
        f"{bound.loss_count} of {bound.trial_count} trials of {subject} had a material loss, so "
        f"its probability is at most {bound.upper_percent}% with "
        f"{1 - BOUND_ERROR_PROBABILITY:.0%} confidence{condition}"
    )
