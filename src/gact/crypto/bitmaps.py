"""Signer bitmaps: node i is bit i % 8 of byte i // 8."""

from collections.abc import Iterable

import numpy as np

from gact.arrays import BoolArray


def build_bitmap(nodes: Iterable[int], node_count: int) -> bytes:
    bitmap = bytearray((node_count + 7) // 8)
    for node in nodes:
        bitmap[node >> 3] |= 1 << (node & 7)
    return bytes(bitmap)


def has_node(bitmap: bytes, node: int) -> bool:
    return node >> 3 < len(bitmap) and bool(bitmap[node >> 3] >> (node & 7) & 1)


def count_nodes(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little").bit_count()


def list_nodes(bitmap: bytes) -> list[int]:
    bits = reversed(f"{int.from_bytes(bitmap, 'little'):b}")
    return [node for node, bit in enumerate(bits) if bit == "1"]


def unpack_bitmap(bitmap: bytes, node_count: int) -> BoolArray:
    """`bitmap` may be short. NumPy would return uninitialized memory for an empty one."""
    data = np.frombuffer(bitmap.ljust((node_count + 7) // 8, b"\0"), np.uint8)
    return np.unpackbits(data, count=node_count, bitorder="little").astype(np.bool_)
