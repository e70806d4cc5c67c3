"""Random draws, from SplitMix64 streams."""

import numpy as np

from gact.runtime.sim.kernel.layout import FSYNC_STREAM, Arrays


def draw_fraction(arrays: Arrays, stream: int) -> float:
    arrays.streams[stream] += np.uint64(0x9E3779B97F4A7C15)
    bits = arrays.streams[stream]
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return float((bits ^ bits >> np.uint64(31)) >> np.uint64(11)) / 2.0**53


def draw_fsync_us(arrays: Arrays, node: int) -> int:
    """The distribution is linear between its quantiles."""
    quantiles = arrays.fsync_quantiles[arrays.processes[node].disk_class]
    fraction, index = draw_fraction(arrays, FSYNC_STREAM), 1
    while quantiles[index, 0] < fraction:
        index += 1
    weight = (fraction - quantiles[index - 1, 0]) / (quantiles[index, 0] - quantiles[index - 1, 0])
    return int(quantiles[index - 1, 1] + weight * (quantiles[index, 1] - quantiles[index - 1, 1]))
