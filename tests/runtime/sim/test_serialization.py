"""A pickled simulation continues in another process exactly as the original does."""

import io
import subprocess
import sys
import weakref
from itertools import accumulate
from pathlib import Path

import numpy as np
import pytest
from msgspec import Struct
from msgspec.structs import replace

from gact.advisors.answers import AnswerWriter
from gact.evidence.manifest import hash_evidence_files
from gact.replication.messages.clients import Forward
from gact.runtime.sim import spilling
from gact.runtime.sim.experiment import create_simulation
from gact.runtime.sim.kernel.machine import load_entry_point
from gact.runtime.sim.serialization import dump_graph, load_graph
from gact.spec.loading import build_experiment
from gact.state import request_row
from gact.state.commands import Commands, Request
from gact.state.requests import RequestTable, describe_requests
from gact.state.value_sources import Reads, ValueChunks, ValueSource
from gact.trace.archive import ArchiveRecorder

NODE_COUNT, START_US, END_US = 10, 9_100_000, 22_000_000
# A collector has some of the shares of a certificate at these times.
VOTING_US, TIMEOUT_US = 3_000_000, 10_900_000
TABLES = {
    "duration_s": 20,
    "cluster": {"node_count": NODE_COUNT, "snapshot_interval_bytes": 400_000},
    "load": {"rate_per_s": 1000, "session_count": 3, "key_count": 500},
    "advisor": {"kind": "good"},
}
SCENARIOS = {
    "restarts": {
        "faults": [
            {"nodes": "0", "window_s": [3, 12], "restart_disk": "empty"},
            {"nodes": "1", "window_s": [7, 11], "restart_disk": "old", "rollback_s": 3},
            {"kind": "power_loss", "nodes": "all", "window_s": [16, 17]},
        ]
    },
    "backlog": {
        "network": {"preset": "wan"},
        "advisor": {"kind": "split"},
        "faults": [{"kind": "partition", "groups": ["50%", "50%-100%"], "window_s": [5, 11]}],
    },
    "byzantine": {
        "advisor": {"kind": "flood"},
        "byzantine": [
            {"behavior": behavior, "nodes": str(node), "window_s": [4, 15]}
            for node, behavior in enumerate(("equivocate", "withhold-payload", "replay-messages"))
        ],
    },
    "stripes": {
        "network": {"preset": "wan"},
        "load": {"rate_per_s": 8000, "session_count": 3},
        "faults": [
            {"kind": "packet_loss", "nodes": "2", "window_s": [6, 13], "loss_fraction": 0.1}
        ],
    },
}


def finish_simulation(simulation, directory):
    recorder = ArchiveRecorder(directory, NODE_COUNT)
    simulation.redirect_evidence(recorder, directory)
    simulation.advisor.redirect_evidence(directory)
    simulation.run_until(END_US)
    simulation.close()
    assert recorder.close().record_count > 500


@pytest.mark.parametrize(
    ("name", "start_us"),
    [*((name, START_US) for name in SCENARIOS), ("stripes", VOTING_US), ("backlog", TIMEOUT_US)],
)
def test_restored_simulation_records_the_same_evidence(name, start_us, tmp_path, monkeypatch):
    monkeypatch.setattr(spilling, "MAX_RESIDENT_BYTES", 0)
    recorder = ArchiveRecorder(tmp_path, NODE_COUNT)
    simulation = create_simulation(build_experiment(TABLES | SCENARIOS[name]), tmp_path, recorder)
    simulation.run_until(start_us)

    def is_omitted(item):
        return item is recorder or item is load_entry_point() or type(item) is AnswerWriter

    with (tmp_path / "pickle").open("wb") as file:
        dump_graph(simulation, file, is_omitted)
    finish_simulation(simulation, tmp_path / "original")
    root = Path(__file__).parents[3]
    subprocess.run([sys.executable, "-m", __spec__.name, tmp_path], check=True, cwd=root)
    assert hash_evidence_files(tmp_path / "restored") == hash_evidence_files(tmp_path / "original")


class AddressTable:
    def __init__(self, addresses, owners):
        self.addresses, self.owners = addresses, owners

    def list_address_arrays(self):
        return (self.addresses,)


def copy_graph(root):
    file = io.BytesIO()
    dump_graph(root, file, lambda item: False)
    file.seek(0)
    return load_graph(file).root


KEY_PROGRAM = """
import gc, importlib, pkgutil
from gact.core.environment import Register, Routine, Slot, Table, Variable
from tests.runtime.sim.test_serialization import copy_graph

for name in ("consensus", "faults", "guard", "node", "replication"):
    package = importlib.import_module(f"gact.{name}")
    for module in pkgutil.walk_packages(package.__path__, f"gact.{name}."):
        if not module.name.endswith("kernels"):
            importlib.import_module(module.name)
keys = [x for x in gc.get_objects() if isinstance(x, Register | Routine | Slot | Table | Variable)]
copied_names = [key.name for key, copy in zip(keys, copy_graph(keys)) if copy is not key]
assert len(keys) > 100 and not copied_names, copied_names
"""


def test_each_register_of_a_module_keeps_its_identity():
    """A new process has only the registers that imports have created."""
    subprocess.run([sys.executable, "-c", KEY_PROGRAM], check=True, cwd=Path(__file__).parents[3])


def test_views_and_weak_references_keep_their_targets():
    array, target = np.arange(12).reshape(3, 4), AddressTable(np.zeros(0, int), ())
    array, column, target, reference = copy_graph(
        (array, array[1:, 2], target, weakref.ref(target))
    )
    column[:] = -1
    assert array[:, 2].tolist() == [2, -1, -1] and reference() is target


def test_shared_addresses_are_relocated_once():
    data = np.arange(100)
    addresses = np.array([data.ctypes.data + 16, -5])
    first, second = copy_graph([AddressTable(addresses, data), AddressTable(addresses[:], data)])
    assert second.addresses.tolist() == [first.owners.ctypes.data + 16, -5]


def test_keys_are_compared_and_hashed_through_relocated_addresses():
    """The original memory is overwritten, as an address of another process would be invalid."""
    memory = np.frombuffer(b"value", np.uint8).copy()
    commands = Commands(b"\1\0", b"\5\0\0\0", b"k", b"value")
    request = Request(3, 7, bytes(32), 1, commands, b"")
    rows = describe_requests([request]).rows
    rows[0, request_row.VALUES] = memory.ctypes.data
    table = RequestTable(rows, np.fromiter([(commands, memory)], object, 1))
    overwritten = replace(table[0], commands=replace(commands, values=bytes(5)))
    source, lengths = ValueSource(ValueChunks(()), None), np.array([5], np.uint32)
    reads = Reads(np.zeros(0, np.int64), lengths, np.array([memory.ctypes.data]), source)
    keys = [Forward(table), Forward((overwritten,)), reads.defer_values(slice(1))]
    assert hash(keys[0]) == hash(keys[1])
    dump_graph(dict.fromkeys(keys), file := io.BytesIO(), lambda item: False)
    memory[:] = 0
    graph = load_graph(io.BytesIO(file.getvalue()))
    assert len(graph.root) == 3 and b"value" in graph.root
    assert next(iter(graph.root)).requests[0].commands == commands


class Link(Struct, frozen=True):
    value: int
    previous: "Link | None"


def test_long_linked_list_does_not_exceed_the_recursion_limit():
    links = list(accumulate(range(5000), lambda link, value: Link(value, link), initial=None))
    last, middle = copy_graph([links[-1], links[-2]])
    assert last.previous is middle and middle.value == 4998


if __name__ == "__main__":
    with Path(sys.argv[1], "pickle").open("rb") as pickle_file:
        graph = load_graph(pickle_file)
    finish_simulation(graph.root, Path(sys.argv[1], "restored"))
