"""Each behavior at f nodes breaks no promise, and leaves a sign that it was active."""

from collections import Counter

import pytest

from gact.checks.run import check_run
from gact.core.effects import TraceEvent
from gact.crypto.hashing import hash_bytes
from gact.evidence.compare import find_first_difference
from gact.node.step import CorrectLogic
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.rounds import AbstentionNotice, Timeout
from gact.replication.messages.sync import ChunkResponse, SnapshotOffer, SyncResponse
from gact.replication.messages.unions import Message
from gact.runtime.sim.experiment import SimRun, run_sim
from gact.spec.loading import build_experiment
from gact.state.modelled_content import ModelledContent

F = 3


class Traffic:
    """What the correct nodes received and reported."""

    def __init__(self, table, run_directory):
        """Run the experiment without memoization, so that each input reaches a step function."""
        self.received, self.trace_events = [], Counter()
        original = CorrectLogic.step

        def step(logic, state, event, environment):
            state, effects = original(logic, state, event, environment)
            if environment.node_id >= F and isinstance(event, Message):
                self.received.append((environment.sender, environment.node_id, event))
                self.trace_events.update(item.kind for item in effects if type(item) is TraceEvent)
            return state, effects

        run_directory.mkdir(exist_ok=True)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(CorrectLogic, "step", step)
            run_sim(build_experiment({**table, "simulator": {"memoize": False}}), run_directory)

    def list_byzantine(self, message_type=object):
        return [
            message
            for sender, _, message in self.received
            if sender < F and isinstance(message, message_type)
        ]

    def list_own_proposals(self):
        proposals = self.list_byzantine(Proposal)
        return [proposal for proposal in proposals if proposal.header.proposer < F]


def has_rival_blocks(traffic, metrics):
    blocks = {(item.header.round, item.header.digest) for item in traffic.list_own_proposals()}
    return len(blocks) > len(dict(blocks))


def has_corrupt_sync_data(traffic, metrics):
    offers = (item for _, _, item in traffic.received if type(item) is SnapshotOffer)
    digests = {digest for offer in offers for digest in offer.chunk_digests}
    chunks = traffic.list_byzantine(ChunkResponse)
    content = ModelledContent(b"")
    responses = traffic.list_byzantine(SyncResponse)
    return (
        traffic.trace_events["snapshot_installed"]
        and any(hash_bytes(item.chunk) not in digests for item in chunks)
        and any(
            content.hash_payload(content.tabulate_requests(item.proposals[0].requests))
            != item.proposals[0].header.payload_digest
            for item in responses
        )
    )


SIGNS = {
    "silent": lambda traffic, metrics: (
        traffic.trace_events["leader_suspected"] and not traffic.list_byzantine()
    ),
    "equivocate": has_rival_blocks,
    "slow-leader": lambda traffic, metrics: (
        metrics.max_commit_gap_ms > 1000 and not metrics.view_change_count
    ),
    "stretch-timeout": lambda traffic, metrics: (
        {item.header.round % 4 for item in traffic.list_own_proposals()} == {0, 1, 2, 3}
        and metrics.view_change_count
        and metrics.latency_p99_ms > 4000
    ),
    "censor": lambda traffic, metrics: (
        {request.session for item in traffic.list_own_proposals() for request in item.requests}
        == {1}
    ),
    "withhold-payload": lambda traffic, metrics: (
        traffic.list_byzantine(Header) and not traffic.list_byzantine(Proposal)
    ),
    "invalid-signature": lambda traffic, metrics: traffic.trace_events["node_banned"] > 10 - F,
    "forge-command": lambda traffic, metrics: (
        metrics.view_change_count and traffic.list_own_proposals()
    ),
    "selective-send": lambda traffic, metrics: (
        max(node for sender, node, _ in traffic.received if sender < F) == 6
    ),
    "timeout-flood": lambda traffic, metrics: (
        len(traffic.list_byzantine(Timeout)) > 1000 and not metrics.view_change_count
    ),
    "false-suspicion": lambda traffic, metrics: (
        traffic.list_byzantine(AbstentionNotice)
        and any(item.header.nominee >= 10 for item in traffic.list_own_proposals())
        and not metrics.view_change_count
    ),
    "replay-messages": lambda traffic, metrics: any(
        header.proposer >= F for header in traffic.list_byzantine(Header)
    ),
    "corrupt-sync": has_corrupt_sync_data,
}


@pytest.mark.parametrize("behavior", SIGNS)
def test_behavior_at_f_nodes_breaks_no_promise(behavior, tmp_path):
    table = {
        "duration_s": 40,
        "cluster": {
            "node_count": 10,
            "direct_broadcast_bytes": 0,
            "snapshot_interval_block_count": 4,
        },
        "load": {"rate_per_s": 100, "session_count": 2},
        "advisor": {"kind": "none"},
        "byzantine": [{"behavior": behavior, "nodes": "f"}],
    }
    if behavior == "corrupt-sync":
        table["duration_s"] = 250
        table["faults"] = [
            {"nodes": "3-9", "window_s": [start_s, start_s + 8], "rolling_interval_s": 11}
            for start_s in (2, 82, 162)
        ]
    traffic = Traffic(table, tmp_path / "unmemoized")
    run_sim(build_experiment(table), tmp_path)
    assert find_first_difference(tmp_path, tmp_path / "unmemoized") is None
    run = check_run(tmp_path)
    others = {name: item.status for name, item in run.promises.items() if item.status != "pass"}
    assert others == dict.fromkeys(["envelope", "budget", "replay"], "not_checked")  # no hint
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    assert SIGNS[behavior](traffic, run.metrics)


def test_behavior_is_active_only_in_its_window(tmp_path):
    table = {
        "duration_s": 12,
        "cluster": {"node_count": 10},
        "load": {"rate_per_s": 10},
        "byzantine": [
            {"behavior": "timeout-flood", "window_s": [4, 8], "targets": "9", "rate_per_s": 5}
        ],
    }
    traffic = Traffic(table, tmp_path)
    assert len(traffic.list_byzantine(Timeout)) == 20


def test_byzantine_nodes_cost_no_steps_outside_their_windows(tmp_path):
    counts = []
    for behaviors in ([], list(SIGNS)):
        byzantine = [{"behavior": name, "nodes": "f", "window_s": [30, 40]} for name in behaviors]
        table = {"cluster": {"node_count": 40}, "load": {"rate_per_s": 10}, "byzantine": byzantine}
        with SimRun(build_experiment(table), tmp_path / str(len(behaviors))) as run:
            run.simulation.run_until(20_000_000)
            counts.append(run.simulation.steps.executed_count)
    assert counts[0] == counts[1]


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "crash", "nodes": "all"},
        {"kind": "power_loss", "nodes": "0"},
        {"kind": "crash", "nodes": "0", "restart_disk": "empty"},
    ],
)
def test_equivocator_proposes_rival_blocks_again_after_its_restart(fault, tmp_path):
    table = {
        "duration_s": 50,
        "cluster": {"node_count": 7},
        "load": {"rate_per_s": 200},
        "advisor": {"kind": "none"},
        "byzantine": [{"behavior": "equivocate", "nodes": "0"}],
        "faults": [{**fault, "window_s": [10, 12]}],
    }
    traffic = Traffic(table, tmp_path)
    headers = [proposal.header for proposal in traffic.list_own_proposals()]
    blocks = {(header.round, header.digest) for header in headers if header.round > 40}
    assert len(blocks) > len(dict(blocks))
