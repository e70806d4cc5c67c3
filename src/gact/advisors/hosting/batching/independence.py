"""Tests whether a model's answers depend on the other calls of their batch."""

from random import Random

from gact.advisors.hosting.batching.session import BatchSession
from gact.advisors.hosting.batching.worker import Reply, Request

_LONE_CALL_COUNT = 2


def is_batch_independent(session: BatchSession, calls: list[Request], batch_size: int) -> bool:
    """Compare the answers and states of `calls` in order, shuffled twice, and alone.

    This also finds a replica that keeps state of its own, or draws from a global generator.
    """
    indexes, generator = list(range(len(calls))), Random(0)
    orders = [indexes, *(generator.sample(indexes, len(indexes)) for _ in range(2))]
    batches = [order[start:][:batch_size] for order in orders for start in indexes[::batch_size]]
    batches += [[index] for index in indexes[-_LONE_CALL_COUNT:]]
    expected: dict[int, Reply] = {}
    for batch in batches:
        replies = session.compute_batch([calls[index] for index in batch], batch_size)
        if not replies or any(
            expected.setdefault(index, reply) != reply
            for index, reply in zip(batch, replies, strict=True)
        ):
            return False
    return True
