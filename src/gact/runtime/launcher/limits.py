"""Checks, before any process starts, that this host can run its share of a cluster."""

import resource
import sys
from pathlib import Path

import psutil

from gact.errors import RunError
from gact.load.shards import has_homes
from gact.spec.experiment import ExperimentSpec
from gact.system import measure_free_bytes

# Lower bounds: a cluster that passes them may still grow to more under load.
_NODE_MEMORY_BYTES = 30 << 20
_NODE_DISK_BYTES = 30 << 20
_SPARE_DESCRIPTOR_COUNT = 64
_SESSION_DESCRIPTOR_COUNT = 48
_HOME_DESCRIPTOR_COUNT = 4  # of a session with a home node


def check_host_limits(
    spec: ExperimentSpec, local_node_count: int, default_data_root: Path, stored_count: int = 0
) -> None:
    """`stored_count` of the nodes have their data already, so they need no space to start."""
    if sys.platform != "linux":
        raise RunError(f"the live runtime needs Linux, not {sys.platform}; use --runtime sim")
    raise_descriptor_limit(spec)
    data_root = Path(spec.live.data_directory or default_data_root).absolute()
    for name, available_bytes, node_bytes, node_count in (
        ("memory", psutil.virtual_memory().available, _NODE_MEMORY_BYTES, local_node_count),
        (
            f"space in {data_root}",
            measure_free_bytes(data_root),
            _NODE_DISK_BYTES,
            local_node_count - stored_count,
        ),
    ):
        if available_bytes < node_count * node_bytes:
            raise RunError(
                f"{node_count} nodes need at least {node_count * node_bytes >> 20} MiB "
                f"of {name}, and {available_bytes >> 20} MiB are available; "
                "use fewer nodes, more hosts or --runtime sim"
            )


def raise_descriptor_limit(spec: ExperimentSpec) -> None:
    """A leader may hold two connections in each direction to a node, and one to a session."""
    session_count = spec.load.session_count
    member_count = spec.cluster.node_count + session_count
    route_count = member_count + spec.cluster.node_count
    connection_count = _HOME_DESCRIPTOR_COUNT if has_homes(spec) else _SESSION_DESCRIPTOR_COUNT
    load_count = session_count * min(spec.cluster.node_count, connection_count)
    required_count = max(2 * route_count, load_count) + _SPARE_DESCRIPTOR_COUNT
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit < required_count:
        raise RunError(
            f"too few file descriptors: {member_count} nodes and sessions need {required_count} "
            f"open files per process, and the hard limit is {hard_limit}; "
            f"raise it with `ulimit -n {required_count}`"
        )
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
