"""Creates the directory of a standing cluster."""

from contextlib import ExitStack
from pathlib import Path

from gact.advisors.hosting.trial import try_advisor
from gact.durable_files import sync_path
from gact.errors import InputError
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.ports import register_ports, reserve_ports
from gact.runtime.launcher.process_locks import OPERATOR_PROCESS, hold_process_lock
from gact.runtime.launcher.provisioning import (
    LOOPBACK_ADDRESS,
    get_configured_port,
    provision_cluster,
)
from gact.spec.experiment import ExperimentSpec
from gact.spec.placement import split_nodes
from gact.standing.advisor import copy_advisor
from gact.standing.directory import CREATION_MARKER, SETTINGS_FILE, StandingSettings, write_settings
from gact.standing.reconfiguration import check_faults, update_network_constants
from gact.transport.membership import (
    MEMBERSHIP_FILE_NAME,
    ClusterDirectory,
    Endpoint,
)


def create_standing_cluster(
    path: Path, spec: ExperimentSpec, locks: ExitStack | None = None
) -> ClusterDirectory:
    """With `locks`, other commands stay excluded until it closes."""
    _check_protocol(spec)
    check_faults(spec)
    _check_unused_directory(path)
    raise_descriptor_limit(spec)
    with ExitStack() as stack:
        endpoints = _choose_endpoints(spec, stack)
        try_advisor(spec)
        path.mkdir(parents=True, exist_ok=True)
        (locks or stack).enter_context(hold_process_lock(path, OPERATOR_PROCESS))
        _check_unused_directory(path)  # another command may have created it meanwhile
        register_ports(range(endpoints[0].port, endpoints[-1].port + 1), path)
        (path / CREATION_MARKER).touch()
        sync_path(path)
        write_settings(path, StandingSettings(spec=spec))
        write_settings(path, StandingSettings(spec=copy_advisor(spec, path)))
        cluster = update_network_constants(provision_cluster(spec, path, endpoints), spec)
        (path / CREATION_MARKER).unlink()
        sync_path(path)
        return cluster


def _check_unused_directory(path: Path) -> None:
    """A creation overwrites every key, so it resumes only what is marked as interrupted."""
    names = {item.name for item in path.iterdir()} - {"locks"} if path.is_dir() else set()
    if MEMBERSHIP_FILE_NAME not in names:
        if CREATION_MARKER in names or names - {"advisors"} == {SETTINGS_FILE}:
            return
        if SETTINGS_FILE in names:
            raise InputError(
                f"--directory {path} has a cluster's keys but no {MEMBERSHIP_FILE_NAME}; restore "
                "that file from another copy, or choose a new or empty directory"
            )
    if names or (path.exists() and not path.is_dir()):
        raise InputError(f"--directory {path}: expected a new or empty directory")


def _check_protocol(spec: ExperimentSpec) -> None:
    """The recovery of a halted cluster rests on the commit rule and the views of Jolteon."""
    if spec.cluster.protocol != "jolteon":
        raise InputError(
            f'cluster.protocol = "{spec.cluster.protocol}" needs `gact run` or `gact campaign`; '
            'a standing cluster runs only "jolteon"'
        )


def _choose_endpoints(spec: ExperimentSpec, port_reservations: ExitStack) -> list[Endpoint]:
    hosts = spec.live.hosts or (LOOPBACK_ADDRESS,)
    node_count = spec.cluster.node_count
    base_port = get_configured_port(spec, 0)
    if len(hosts) == 1:
        base_port = reserve_ports(hosts[0], base_port, node_count, port_reservations).start
    elif base_port is None:
        raise InputError(f"live.hosts = {list(hosts)}: several hosts need live.base_port too")
    node_ranges = split_nodes(node_count, [1] * len(hosts))
    return [
        Endpoint(host, base_port + node)
        for host, nodes in zip(hosts, node_ranges, strict=True)
        for node in nodes
    ]
