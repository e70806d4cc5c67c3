"""Table-driven sampling from the extendable output of BLAKE3, which no library upgrade changes.

Logarithms and powers differ in the last bit between platforms, so they only fill tables, and are
rounded to far fewer bits first.
"""

from functools import cache, lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from gact.arrays import FloatArray, IntArray
from gact.crypto.hashing import hash_fields
from gact.load.compiled import kernels

Stream = tuple[object, ...]
"""The labels that name a stream of random bytes. Other labels name an independent one."""

MEAN_GAP = 1 << 16
"""The fixed-point scale of the gaps between the arrivals of a process with rate 1."""

# The kernels index the tables with the same two widths.
_SLOT_COUNT = 1 << 12
_RANK_FRACTION_BITS = 12


def open_stream(stream: Stream) -> blake3:
    """Return a hasher whose `digest(count, seek=offset)` reads any range of `stream`."""
    return blake3(hash_fields("load", *stream))


def draw_arrivals(stream: Stream, start: int, count: int) -> IntArray:
    """Return the sums of `start` and the first 1 to `count` exponentially distributed gaps."""
    draws, arrivals = open_stream(stream).digest(2 * count), np.empty(count, np.int64)
    kernels.accumulate_gaps(draws, _build_gap_table(), start, arrivals, count)
    return arrivals


def compute_draw_limits(weights: FloatArray) -> IntArray:
    """Return the least 32-bit draw of each choice but the first."""
    totals = weights.cumsum()
    limits: IntArray = np.ceil(totals[:-1] / totals[-1] * 2**32).astype(np.int64)
    return limits


def draw_weighted_values(
    stream: Stream, choices: NDArray[np.uint32], limits: IntArray, count: int
) -> NDArray[np.uint32]:
    """`limits` are from `compute_draw_limits`."""
    if len(choices) == 1:
        return np.full(count, choices[0], np.uint32)
    draws, values = open_stream(stream).digest(4 * count), np.empty(count, np.uint32)
    kernels.select_values(draws, limits, len(limits), choices, values, count)
    return values


def select_weighted_indexes(weights: FloatArray, quantiles: FloatArray) -> IntArray:
    """Map each quantile in [0, 1) to an index, giving each index an interval of its weight."""
    totals = weights.cumsum()
    return np.searchsorted(totals[:-1] / totals[-1], quantiles, side="right")


def compute_zipf_weights(ranks: FloatArray, exponent: float) -> FloatArray:
    return np.power(ranks, -exponent).astype(np.float32).astype(np.float64)


def select_zipf_ranks(words: bytes, rank_count: int, exponent: float) -> IntArray:
    """Map random int64s to zero-based ranks by a piecewise linear quantile function."""
    ranks = np.empty(len(words) >> 3, np.int64)
    kernels.select_ranks(words, *_build_zipf_table(rank_count, exponent), ranks, len(ranks))
    return ranks


@cache
def _build_gap_table() -> IntArray:
    """Return the mean of each of the equally likely intervals of the exponential distribution."""
    survival = np.arange(1, _SLOT_COUNT + 1) / _SLOT_COUNT
    tail_integrals = survival * (1 - np.log(survival))
    totals: IntArray = np.rint(tail_integrals * _SLOT_COUNT * MEAN_GAP).astype(np.int64)
    return np.diff(totals, prepend=0)


@lru_cache(16)
def _build_zipf_table(rank_count: int, exponent: float) -> tuple[IntArray, IntArray]:
    # Ranks within 1% of each other share the weight of their midpoint.
    edge_list = [0]
    while edge_list[-1] < rank_count:
        edge_list.append(min(rank_count, edge_list[-1] + max(1, edge_list[-1] // 100)))
    edges = np.array(edge_list, np.float64)
    weights = np.diff(edges) * compute_zipf_weights((edges[:-1] + edges[1:] + 1) / 2, exponent)
    totals = np.concatenate(([0], weights.cumsum()))
    quantiles = np.interp(np.arange(_SLOT_COUNT + 1) / _SLOT_COUNT, totals / totals[-1], edges)
    bounds = np.rint(quantiles * (1 << _RANK_FRACTION_BITS)).astype(np.int64)
    return np.minimum(bounds[:-1], bounds[-1] - 1), np.diff(bounds)
