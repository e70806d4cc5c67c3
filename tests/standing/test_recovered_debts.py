"""The cost budgets' debts in the signing records of a new epoch."""

from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from gact.core.effects import LOST_COUNTERS
from gact.standing.first_start import initialize_nodes
from gact.standing.recovery.commands import recover_cluster
from gact.storage.signing_file import SigningFile, read_signing_record
from tests.support.scripted_disks import (
    create_cluster,
    create_host_directories,
    run_scripted_history,
    write_disk,
)


@pytest.mark.parametrize("is_one_host", [True, False])
def test_recovery_keeps_debts_and_assumes_those_of_a_lost_record(tmp_path, is_one_host):
    expected = [(("leader", 2000),), (), (("peers", 5),), LOST_COUNTERS]
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        if not is_one_host:
            cluster = create_host_directories(cluster)[0]
        network = run_scripted_history(cluster, [b"value"], 6)
        for node in range(3):
            write_disk(cluster, network, node)
            path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
            with closing(SigningFile(path, identity)) as register:
                register.write_record(replace(register.read_record(), counters=expected[node]))
        cluster = recover_cluster(cluster, [], True).cluster
        if not is_one_host:
            with pytest.MonkeyPatch.context() as patch:  # `stack` holds the ports
                patch.setattr(f"{initialize_nodes.__module__}.reserve_ports", lambda *_: None)
                initialize_nodes(cluster, range(4), should_ask_peers=False)
    records = [
        read_signing_record(cluster.get_signing_path(node), cluster.get_disk_identity(node))
        for node in range(4)
    ]
    assert [record.counters for record in records] == expected
