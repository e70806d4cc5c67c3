"""`gact replay` on one recorded live run, and on altered copies of it."""

import fcntl
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from gact.evidence.documents import hash_table
from gact.evidence.entries import SentPieces
from gact.evidence.inputs import iterate_inputs
from gact.evidence.manifest import read_manifest
from gact.guard.hints import split_original
from gact.runtime.launcher import host_agent
from gact.runtime.launcher.experiment import run_live
from gact.runtime.launcher.node_disks import apply_disk_fault
from gact.runtime.protocol import describe_protocol
from gact.runtime.replay.experiment import replay_run
from gact.runtime.replay.index import decode_record
from gact.runtime.replay.records import HintInput, StartInput
from gact.runtime.replay.workers import replay_live
from gact.storage.signing_file import SigningFile
from tests.runtime.launcher.runs import assert_promises_pass, build_fast_spec
from tests.support.trace_rows import iterate_decision_rows
from tests.trace.builders import read_records

pytestmark = pytest.mark.live


@pytest.fixture
def directory(tmp_path, tmp_path_factory, worker_id):
    """A copy of a run that all xdist workers share."""
    root = tmp_path_factory.getbasetemp()
    recorded = (root if worker_id == "master" else root.parent) / "replayed-run"
    faults = [
        {"nodes": "1", "window_s": [1.5, 2]},
        {"nodes": "1", "window_s": [3.5, 4], "restart_disk": "empty"},
    ]
    guard = {"success_streak_round_count": 3}
    with recorded.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not recorded.exists():
            recorded.mkdir()
            spec = build_fast_spec(6, faults=faults, guard=guard, advisor={"kind": "good"})
            run_live(spec, recorded)
    shutil.copytree(recorded, tmp_path / "advised")
    return tmp_path


def run_replay(directory):
    command = [Path(sys.executable).with_name("gact"), "replay", directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert "Traceback" not in result.stderr
    return result.returncode, result.stdout + result.stderr


def read_replay_promise(directory):
    return json.loads((directory / "verdict.json").read_text())["promises"]["replay"]


def set_json_value(path, keys, value):
    table = document = json.loads(path.read_text())
    for key in keys[:-1]:
        table = table[key]
    table[keys[-1]] = value
    del document["checksum"]
    path.write_text(json.dumps(document | {"checksum": hash_table(document)}))


def test_run_with_advice_restarts_and_snapshots_replays(directory):
    assert list((directory / "advised" / "inputs").glob("*.chunk"))
    status, output = run_replay(directory)
    assert status == 0, output
    promise = read_replay_promise(directory)
    assert promise["status"] == "pass" and promise["checked_count"] > 100


def test_striped_run_with_an_inconsistent_leader_and_a_crashed_relay_replays(tmp_path):
    cluster = {"node_count": 7, "min_round_interval_ms": 100, "base_timeout_ms": 800}
    cluster |= {"direct_broadcast_bytes": 0, "min_striped_bytes": 1}
    ((group,),) = describe_protocol(build_fast_spec(5, cluster=cluster)).stripe_zones
    spec = build_fast_spec(
        5,
        cluster=cluster,
        byzantine=[{"behavior": "inconsistent-encoding", "nodes": str(group[-1])}],
        faults=[{"nodes": str(group[0]), "window_s": [1, 4]}],
    )
    run_live(spec, tmp_path)
    assert_promises_pass(tmp_path)
    entries = [entry for items in read_records(tmp_path).values() for entry, _ in items]
    resends = [entry for entry in entries if isinstance(entry, SentPieces) and entry.attempt]
    first_resends = {entry.round: entry for entry in reversed(resends)}.values()
    # Timing selects these rounds, so test_recording.py restores the pieces of every attempt.
    assert first_resends
    for entry in first_resends:
        has_unused_stripe = entry.sent_count < len(group) - 1
        assert entry.attempt == (1 if has_unused_stripe else 2)
    event_count, difference = replay_live(tmp_path, 7, None)
    assert event_count > 1000 and difference is None


def test_padded_hints_and_stored_counters_replay_from_small_inputs(tmp_path, monkeypatch):
    def apply_fault_with_debt(cluster, fault, nodes):
        apply_disk_fault(cluster, fault, nodes)
        if fault.index == 0:
            register = SigningFile(cluster.get_signing_path(1), cluster.get_disk_identity(1))
            register.write_record(replace(register.read_record(), counters=(("leader", 60_000),)))
            register.close()

    monkeypatch.setattr(host_agent, "apply_disk_fault", apply_fault_with_debt)
    argv = [sys.executable, str(Path(__file__).with_name("padding_advisor.py"))]
    rollback = {"restart_disk": "old", "rollback_s": 0.3, "rollback_signing_record": True}
    faults = [
        {"nodes": "1", "window_s": [1, 1.1]},
        {"nodes": "1", "window_s": [3.5, 3.6], **rollback},
    ]
    tables = {"advisor": {"kind": "command", "argv": argv}, "guard": {"budget_percent": 100}}
    run_live(build_fast_spec(4, faults=faults, **tables), tmp_path)
    inputs = [decode_record(item) for node in range(4) for item in iterate_inputs(tmp_path, node)]
    lines = [split_original(item.raw)[0] for item in inputs if isinstance(item, HintInput)]
    assert max(len(line) for line in lines if b"peers" not in line) == 256
    assert {len(json.loads(line)["peers"]) for line in lines if b"peers" in line} == {1900}
    for line in (line for line in lines if b"peers" in line):
        assert line == json.dumps(json.loads(line), separators=(",", ":")).encode()
    states = [item.recovered for item in inputs if isinstance(item, StartInput) and item.nonce]
    first_debt_ms, second_debt_ms = (dict(state.counters)["leader"] for state in states)
    assert 0 < second_debt_ms < first_debt_ms == 60_000
    rows = iterate_decision_rows(tmp_path, read_manifest(tmp_path))
    rules = {rule for row in rows for rule in row.rules}
    assert {"peers-envelope", "unknown-field", "size"} <= rules
    assert replay_run(tmp_path).difference is None


@pytest.mark.parametrize("name", ["nodes.trace", "node-2.inputs"])
@pytest.mark.parametrize("damage", ["changed byte", "cut tail"])
def test_damaged_trace_fails_with_its_file_and_offset(directory, name, damage):
    path = directory / "advised" / "trace" / name
    content = bytearray(path.read_bytes())
    if damage == "cut tail":
        del content[-10:]
    else:
        content[len(content) // 2] ^= 1
    path.write_bytes(content)
    status, output = run_replay(directory)
    assert status == 1 and re.search(rf"{name}.* byte offset \d+", output), output
    assert "evidence mismatch" in output and not (directory / "verdict.json").exists()


def test_node_that_signs_differently_fails_at_its_first_signed_message(directory):
    (directory / "advised" / "cluster" / "keys" / "2.key").write_bytes(bytes(32))
    _, difference = replay_live(directory / "advised", 4, None)
    assert re.search(r"node 2, input \d+ .* sent message 0, a \w+ to", difference)


def test_damaged_key_is_a_mismatch_and_not_a_failed_promise(directory):
    path = directory / "advised" / "cluster" / "keys" / "2.key"
    secret = path.read_bytes()
    path.write_bytes(bytes(32))
    status, output = run_replay(directory)
    assert status == 1 and "2.key is not the key of node 2" in output
    path.write_bytes(secret)
    assert run_replay(directory)[0] == 0


def test_different_decision_fails_unless_the_version_differs_too(directory):
    manifest = directory / "advised" / "manifest.json"
    # The batch limit exceeds the load, so it changes decisions and no message.
    set_json_value(manifest, ["spec", "guard", "baseline_batch_limit"], 30_001)
    status, output = run_replay(directory)
    assert status == 1 and re.search(r"node 0, record \d+: recorded .*replayed .*30001", output)
    (directory / "advised" / "replay.json").unlink()  # a stored difference is final
    (directory / "verdict.json").unlink()  # it has the digest of the manifest
    set_json_value(manifest, ["versions", "dependencies", "numpy"], "0.1")
    status, output = run_replay(directory)
    assert status == 4 and "numpy 0.1" in output
