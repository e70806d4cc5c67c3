"""How the launcher tells every process which node a `nodes = "leader"` fault selected."""

from pathlib import Path

from gact.durable_files import write_durably
from gact.faults.schedule import FaultTransition
from gact.spec.faults import SIGNAL_KINDS


def publish_transition(cluster_directory: Path, transition: FaultTransition) -> None:
    """Call this on each host with a `FaultTracker`, including the host of the load process."""
    fault = transition.fault
    is_tracked = fault.spec.targets_leader and fault.spec.kind not in SIGNAL_KINDS
    if is_tracked and transition.phase == "start":
        publish_fault_target(cluster_directory, fault.index, fault.nodes[0])


def publish_fault_target(cluster_directory: Path, fault_index: int, node: int) -> None:
    write_durably(_get_path(cluster_directory, fault_index), str(node).encode())


def read_fault_target(cluster_directory: Path, fault_index: int) -> int | None:
    try:
        return int(_get_path(cluster_directory, fault_index).read_bytes())
    except FileNotFoundError:
        return None


def _get_path(cluster_directory: Path, fault_index: int) -> Path:
    return cluster_directory / f"fault-{fault_index}.target"
