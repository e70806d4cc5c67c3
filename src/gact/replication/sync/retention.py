"""Leases on pruned snapshots and blocks, which a node retains while peers are fetching them."""

from gact.core.environment import Register
from gact.replication.block_tree import Generation
from gact.replication.replica import Replica

CURRENT_GENERATION = -1
_LEASES = tuple(Register(f"{name}_lease_expiry_us") for name in ("oldest", "newest", "current"))


def renew_lease(replica: Replica, index: int) -> None:
    """`index` is CURRENT_GENERATION, or one of `tree.retained_generations`."""
    duration_us = replica.config.max_query_timeout_us + replica.config.base_timeout_us
    replica.environment[_LEASES[index]] = replica.environment.now_us + duration_us


def retire_generation(replica: Replica) -> tuple[Generation, ...]:
    """Return the generations to retain past a new checkpoint: the oldest and newest leased ones.

    The oldest lets a transfer of any duration finish. The newest is one that a member cannot
    displace by renewing an old lease forever.
    """
    environment, tree = replica.environment, replica.tree
    generations = (*tree.retained_generations, tree.build_generation())
    indexes = (*range(len(tree.retained_generations)), CURRENT_GENERATION)
    leased = [index for index in indexes if environment[_LEASES[index]] > environment.now_us]
    retained = (*leased[:1], *leased[1:][-1:])
    for lease, index in zip(_LEASES, retained, strict=False):
        environment[lease] = environment[_LEASES[index]]
    environment[_LEASES[CURRENT_GENERATION]] = 0
    return tuple(generations[index] for index in retained)
