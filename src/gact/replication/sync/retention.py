"""Leases on pruned snapshots and blocks, which a node retains while peers are fetching them."""

from gact.core.config import MIN_SUPPORTED_BYTES_PER_S
from gact.core.environment import Register
from gact.replication.block_tree import Generation
from gact.replication.replica import Replica

CURRENT_GENERATION = -1
_NAMES = ("oldest", "newest", "current")
_LEASES = tuple(Register(f"{name}_lease_expiry_us") for name in _NAMES)
_TENURES = tuple(Register(f"{name}_tenure_expiry_us") for name in _NAMES)


def renew_lease(replica: Replica, index: int) -> None:
    """`index` is CURRENT_GENERATION, or one of `tree.retained_generations`."""
    replica.environment[_LEASES[index]] = replica.environment.now_us + _get_lease_us(replica)


def _get_lease_us(replica: Replica) -> int:
    return replica.config.max_query_timeout_us + replica.config.base_timeout_us


def retire_generation(replica: Replica) -> tuple[Generation, ...]:
    """Return the leased generations to retain past a new checkpoint, which are at most two.

    A third one takes the place of one whose *tenure* has ended: the time of its snapshot on half of
    the slowest supported link. So no member can displace a transfer, or keep a place forever.
    """
    environment, tree, now_us = replica.environment, replica.tree, replica.environment.now_us
    generations = (*tree.retained_generations, tree.build_generation())
    indexes = (*range(len(tree.retained_generations)), CURRENT_GENERATION)
    retained = [index for index in indexes if environment[_LEASES[index]] > now_us]
    if CURRENT_GENERATION in retained:
        size_bytes = sum(map(len, tree.checkpoint.snapshot.chunks)) if tree.checkpoint else 0
        tenure_us = _get_lease_us(replica) + 2_000_000 * size_bytes // MIN_SUPPORTED_BYTES_PER_S
        environment[_TENURES[CURRENT_GENERATION]] = now_us + tenure_us
    if len(retained) == len(_LEASES):
        expired = (index for index in retained if environment[_TENURES[index]] <= now_us)
        retained.remove(next(expired, CURRENT_GENERATION))
    for registers in (_LEASES, _TENURES):
        for register, index in zip(registers, retained, strict=False):
            environment[register] = environment[registers[index]]
    environment[_LEASES[CURRENT_GENERATION]] = 0
    return tuple(generations[index] for index in retained)
