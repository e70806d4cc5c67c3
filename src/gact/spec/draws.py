"""Seeded draws of nodes. They use only `Random.random`, whose values no Python version changes."""

from collections.abc import Collection, Iterator
from itertools import chain, islice
from random import Random

from gact.crypto.hashing import hash_fields


def create_generator(seed: int, *labels: str | int) -> Random:
    return Random(int.from_bytes(hash_fields("draw", seed, *labels)))


def iterate_shuffled(generator: Random, count: int) -> Iterator[int]:
    """Yield `range(count)` in a random order, in constant time for each item."""
    moved: dict[int, int] = {}
    for index in range(count):
        other = index + int(generator.random() * (count - index))
        yield moved.get(other, other)
        moved[other] = moved.get(index, index)


def draw_nodes(
    generator: Random,
    node_count: int,
    fixed: Collection[int],
    drawn_count: int,
    used: Collection[int] = (),
    max_new_count: int | None = None,
) -> tuple[int, ...]:
    """Return `fixed` and `drawn_count` other nodes, sorted.

    With `max_new_count`, at most that many drawn nodes are outside `used`. Without it, as few as
    possible are inside.
    """
    excluded, deferred = frozenset(fixed), list[int]()

    def iterate_preferred() -> Iterator[int]:
        new_count = 0
        for node in iterate_shuffled(generator, node_count):
            if node not in excluded:
                is_new = node not in used
                new_count += is_new
                if is_new if max_new_count is None else not is_new or new_count <= max_new_count:
                    yield node
                else:
                    deferred.append(node)

    return tuple(sorted(chain(fixed, islice(chain(iterate_preferred(), deferred), drawn_count))))
