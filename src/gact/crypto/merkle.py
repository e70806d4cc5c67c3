"""Merkle trees over one leaf per session, so that a reply's size is logarithmic in the sessions."""

from collections.abc import Sequence

from gact.crypto.hashing import DIGEST_BYTES, ZERO_DIGEST, hash_fields


class MerkleTree:
    """Leaves are digests from `hash_fields` with a domain other than "merkle"."""

    def __init__(self, leaves: Sequence[bytes]) -> None:
        self._levels: list[list[bytes]] = []
        level = list(leaves)
        while len(level) > 1:
            if len(level) % 2:
                level.append(ZERO_DIGEST)
            self._levels.append(level)
            level = list(map(_hash_children, level[::2], level[1::2]))
        self.root = level[0]

    def join_levels(self) -> bytes:
        return b"".join([node for level in self._levels for node in level]) + self.root

    def get_path(self, index: int) -> tuple[bytes, ...]:
        return tuple([level[(index >> depth) ^ 1] for depth, level in enumerate(self._levels)])


def compute_root(leaf: bytes, index: int, path: Sequence[bytes]) -> bytes | None:
    """Return the root of the tree in which `leaf` is at `index` with the siblings in `path`."""
    for sibling in path:
        if len(sibling) != DIGEST_BYTES:
            return None
        leaf = _hash_children(sibling, leaf) if index & 1 else _hash_children(leaf, sibling)
        index >>= 1
    return leaf


def compute_common_root(
    nodes: dict[int, bytes], level_count: int, siblings: Sequence[bytes]
) -> bytes | None:
    """`nodes` are leaves by ascending index. `siblings` are those that they lack, by level."""
    unused = list(reversed(siblings))
    for _ in range(level_count):
        missing = [index ^ 1 for index in nodes if index ^ 1 not in nodes]
        if len(missing) > len(unused):
            return None
        parents = dict.fromkeys([index >> 1 for index in nodes])
        level = nodes | {index: unused.pop() for index in missing}
        nodes = {item: _hash_children(level[2 * item], level[2 * item + 1]) for item in parents}
    return None if unused or list(nodes) != [0] else nodes[0]


def _hash_children(left: bytes, right: bytes) -> bytes:
    return hash_fields("merkle", left, right)
