"""The content of `network.node_file`: one column per property, with an item per node."""

from functools import lru_cache
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple

from gact.spec.data.urls import decode_data_url

MIN_BANDWIDTH_MBIT_PER_S, MAX_BANDWIDTH_MBIT_PER_S = 0.001, 1e9
MIN_CPU_TIME_FACTOR, MAX_CPU_TIME_FACTOR = 0.001, 1000
Bandwidth = Annotated[float, Meta(ge=MIN_BANDWIDTH_MBIT_PER_S, le=MAX_BANDWIDTH_MBIT_PER_S)]
CpuTimeFactor = Annotated[float, Meta(ge=MIN_CPU_TIME_FACTOR, le=MAX_CPU_TIME_FACTOR)]


class NodeTable(Struct, frozen=True, kw_only=True):
    """A column that the file lacks is empty. None is an empty cell, which keeps the default."""

    region: tuple[str, ...] = ()
    bandwidth_mbit_per_s: tuple[Bandwidth | None, ...] = ()
    ingress_mbit_per_s: tuple[Bandwidth | None, ...] = ()
    cpu_time_factor: tuple[CpuTimeFactor | None, ...] = ()

    def __post_init__(self) -> None:
        if len({len(column) for column in astuple(self)} - {0}) > 1:
            raise ValueError("expected columns of equal length")

    @property
    def node_count(self) -> int:
        return max(map(len, astuple(self)))


@lru_cache(4)
def decode_node_table(url: str | None) -> NodeTable:
    return decode_data_url(url, NodeTable, "node_file") if url else NodeTable()
