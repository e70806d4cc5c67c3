"""Creates the cluster directory of a specification."""

import os
from collections.abc import Sequence
from pathlib import Path

from gact.core.config import ClusterConfig
from gact.errors import InputError
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.transport.membership import ClusterDirectory, Endpoint, create_cluster_directory

LOOPBACK_ADDRESS = "127.0.0.1"
CLUSTER_DIRECTORY = "cluster"  # in a run directory
DATA_ROOT_PATTERN = "gact-" + "[0-9a-f]" * 16  # matches the names of `name_data_root`
LOG_DIRECTORY = "logs"  # in a run directory, or in a standing cluster's directory


def provision_cluster(
    spec: ExperimentSpec, path: Path, endpoints: Sequence[Endpoint]
) -> ClusterDirectory:
    config = build_cluster_config(spec, os.urandom(32), list_host_indexes(endpoints))
    if spec.live.data_directory is None:
        return create_cluster_directory(path, config, endpoints)
    data_root = name_data_root(Path(spec.live.data_directory), config)
    return create_cluster_directory(path, config, endpoints, data_root)


def name_data_root(parent: Path, config: ClusterConfig) -> str:
    return str(parent.absolute() / f"gact-{config.cluster_id[:8].hex()}")


def list_host_indexes(endpoints: Sequence[Endpoint]) -> tuple[int, ...]:
    hosts = list(dict.fromkeys(endpoint.host for endpoint in endpoints))
    return tuple(hosts.index(endpoint.host) for endpoint in endpoints)


def get_configured_port(spec: ExperimentSpec, node: int) -> int | None:
    if spec.live.base_port is None:
        return None
    max_base_port = 65536 - spec.cluster.node_count
    if spec.live.base_port > max_base_port:
        raise InputError(
            f"live.base_port = {spec.live.base_port}: expected at most {max_base_port}, "
            f"because each of the {spec.cluster.node_count} nodes needs a port"
        )
    return spec.live.base_port + node
