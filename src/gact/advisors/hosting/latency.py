"""Modelled response times."""

from bisect import bisect_right
from random import Random

from gact.advisors.scripted.presets import PRESET_LATENCIES
from gact.spec.advisor import AdvisorSpec, LatencySpec

_QUANTILES = (0.0, 0.5, 0.99, 0.999, 1.0)


class LatencyModel:
    """Interpolates geometrically between the percentiles, from the minimum to p99.9."""

    def __init__(self, spec: AdvisorSpec, seed: int) -> None:
        latency = spec.latency
        if not isinstance(latency, LatencySpec):
            latency = PRESET_LATENCIES.get(spec.kind, LatencySpec())
        values_ms = latency.list_percentiles_ms()
        min_ms = values_ms[0] / 2 if latency.min_ms is None else latency.min_ms
        self._values_us = [max(1.0, value * 1000) for value in (min_ms, *values_ms, values_ms[-1])]
        self._random = Random(f"{seed}/latency")

    def draw_latency_us(self) -> int:
        quantile = self._random.random()
        index = bisect_right(_QUANTILES, quantile) - 1
        fraction = (quantile - _QUANTILES[index]) / (_QUANTILES[index + 1] - _QUANTILES[index])
        low_us, high_us = self._values_us[index : index + 2]
        return int(low_us * (high_us / low_us) ** fraction)
