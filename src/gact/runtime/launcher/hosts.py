"""What an experiment needs from the hosts that run its nodes."""

from typing import Protocol

from msgspec import Struct

from gact.evidence.manifest import FaultRecord
from gact.faults.schedule import FaultTransition
from gact.runtime.launcher.load_processes import LoadReport
from gact.runtime.launcher.monitor import HostSample
from gact.transport.membership import Endpoint


class HostReport(Struct, kw_only=True):
    """A host that was lost and returned has one report for each period."""

    address: str
    nodes: str  # a node set
    core_count: int = 0
    node_cpu_s: float = 0.0
    launcher_cpu_s: float = 0.0  # of processes other than the nodes and the runner
    peak_node_resident_bytes: int = 0
    unscheduled_faults: list[FaultRecord] = []
    warnings: list[str] = []  # one per unscheduled fault
    failures: list[str] = []  # of the host itself; each makes the run void
    longest_silence_s: float = 0.0  # toward the runner; since format version 2
    samples: list[HostSample] = []
    congestion_control: str = ""  # of its sockets to other hosts; since format version 3


class Hosts(Protocol):
    """Between `release_nodes` and `stop_nodes`, no call waits for an unreachable host."""

    def reserve_endpoints(self) -> list[Endpoint]:
        """Check the hosts' limits, and return one endpoint per node."""

    def assign_shards(self, shards: list[range]) -> list[range]:
        """Take some of the load's processes, and return those that the caller has to run."""

    def list_load_reports(self) -> list[LoadReport] | None:
        """Return None while one of those that were taken runs."""

    def start_nodes(self) -> None:
        """Return when all nodes of the run's cluster directory wait for time zero."""

    def release_nodes(self, time_zero_ns: int) -> None:
        """`time_zero_ns` is a Unix time on the caller's clock."""

    def apply_transition(self, transition: FaultTransition) -> None: ...

    def find_leader(self) -> tuple[int, int]:
        """Return the highest round of any correct node, and that round's leader."""

    def poll_nodes(self) -> None:
        """Notice exits and sample resources. Call this several times a second."""

    def are_nodes_caught_up(self, acknowledged_height: int) -> bool:
        """Consider only the running, correct nodes that no fault affects."""

    def stop_nodes(self) -> list[HostReport]:
        """Stop the nodes, and leave their evidence in the run directory."""

    def close(self) -> None:
        """Kill whatever still runs, and delete the nodes' data."""
