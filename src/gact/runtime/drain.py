"""When a run ends, in both runtimes."""

from collections.abc import Sequence
from typing import Protocol

from gact.spec.experiment import ExperimentSpec
from gact.units import convert_to_us


class NodeProgress(Protocol):
    @property
    def committed_height(self) -> int: ...

    @property
    def is_caught_up(self) -> bool: ...


def get_stop_time_us(spec: ExperimentSpec) -> int:
    """Return the time at which a run ends even if it has not drained."""
    return convert_to_us(spec.duration_s) + convert_to_us(spec.drain_timeout_s)


def are_caught_up(nodes: Sequence[NodeProgress], acknowledged_height: int) -> bool:
    """Return whether the correct `nodes` are up to date, and hold every acknowledged command.

    A Byzantine leader may acknowledge a block that no correct node has committed yet. A node that
    was just resumed or reconnected has not seen its lag, so the heights are compared too.
    """
    height = max((node.committed_height for node in nodes), default=acknowledged_height)
    return height >= acknowledged_height and all(
        node.is_caught_up and node.committed_height >= height - 1 for node in nodes
    )
