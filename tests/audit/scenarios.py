"""The audit's scenarios. Settings that a scenario omits have gact's defaults."""

from dataclasses import dataclass, field

from tests.audit.history import DEFAULT_VALUE_BYTES


@dataclass(frozen=True)
class Scenario:
    """With `faults`, a standing cluster under recording clients; without, `gact run` and replay."""

    name: str
    node_count: int
    advisor: str  # a preset, or "audit" for advisor.py
    faults: tuple[str, ...] = ()  # methods of Operator
    tables: dict = field(default_factory=dict)  # of the experiment file
    rate_per_s: int = 20_000
    read_fraction: float = 0.4
    value_bytes: tuple[int, int] = DEFAULT_VALUE_BYTES
    client_kill_interval_s: float | None = 7.0
    fault_delay_s: float = 2.5  # from a recovery to the next fault
    has_padded_hints: bool = False  # requires the advisor "audit"
    host_count: int = 1
    base_port: int | None = None  # required with several hosts

    @property
    def is_upgrade(self):
        return any(fault.startswith("upgrade") for fault in self.faults)


PROCESS_FAULTS = (
    "kill_leader",
    "pause_leader",
    "kill_all",
    "kill_quorum",
    "pause_all",
    "swap_stopped_nodes",
    "kill_during_recovery",
)
DISK_FAULTS = (
    "roll_back_disks",
    "wipe_disks",
    "roll_back_disks_and_kill_all",
    "wipe_disks_and_kill_all",
    "damage_disks_and_kill_all",
    "kill_all",
)
# Short rounds and frequent snapshots put more protocol steps into each fault.
FAST_CLUSTER = {
    "min_round_interval_ms": 100,
    "base_timeout_ms": 800,
    "snapshot_interval_bytes": 1 << 20,
    "snapshot_interval_block_count": 8,
    "direct_broadcast_bytes": 0,
}
ADVISOR_BY_BEHAVIOR = {
    "silent": "faulty-leaders",
    "invalid-signature": "malformed",
    "forge-command": "out-of-bounds",
    "withhold-payload": "eclipse",
    "equivocate": "audit",
    "slow-leader": "adaptive-adversary",
    "censor": "starve-batches",
    "selective-send": "split",
    "timeout-flood": "halve-timeouts",
    "replay-messages": "flood",
    "corrupt-sync": "stale",
}


def build_partitions(node_count):
    """Isolate f nodes, split the cluster in halves and cut one direction, in turn."""
    halves = [f"0-{node_count // 2 - 1}", f"{node_count // 2}-{node_count - 1}"]
    variants = [{"nodes": "f"}, {"groups": halves}, {"nodes": "last:f", "one_way": True}]
    return [
        {"kind": "partition", "window_s": [start_s, start_s + 4], **variants[index % 3]}
        for index, start_s in enumerate(range(8, 200, 19))
    ]


def build_byzantine_table(behavior, nodes="f"):
    return {"byzantine": [{"behavior": behavior, "nodes": nodes}]}


QUICK_SCENARIOS = (
    Scenario(
        "quick-cluster",
        4,
        "audit",
        ("pause_leader", "roll_back_disks", "wipe_disks_and_kill_all", "kill_all"),
        {"cluster": FAST_CLUSTER, "faults": build_partitions(4)[:1]},
        fault_delay_s=0.5,
        rate_per_s=4000,
    ),
    Scenario(
        "quick-replay",
        4,
        "audit",
        tables={
            "duration_s": 5,
            "cluster": FAST_CLUSTER,
            "faults": [{"kind": "power_loss", "nodes": "leader", "window_s": [2, 3]}],
        },
        rate_per_s=4000,
    ),
)

FULL_SCENARIOS = (
    Scenario("disks", 16, "adaptive-adversary", DISK_FAULTS, {"faults": build_partitions(16)}),
    Scenario("processes", 7, "audit", PROCESS_FAULTS, {"faults": build_partitions(7)}),
    Scenario(
        "short-rounds",
        6,
        "audit",
        PROCESS_FAULTS + DISK_FAULTS,
        {"cluster": FAST_CLUSTER, "faults": build_partitions(6)},
    ),
    # With no get and no killed client, only timed-out puts leave the command count uncertain.
    Scenario(
        "puts-only",
        4,
        "flapping",
        PROCESS_FAULTS + DISK_FAULTS,
        {"cluster": FAST_CLUSTER},
        read_fraction=0,
        client_kill_interval_s=None,
    ),
    # Each block fills a sync response, and the state needs many snapshot chunks.
    Scenario(
        "large-values",
        4,
        "good",
        ("swap_stopped_nodes", "kill_all", "swap_stopped_nodes", "wipe_disks", "kill_all"),
        rate_per_s=1200,
        read_fraction=0.2,
        value_bytes=(6000, 6000),
    ),
    Scenario(
        "corrupt-sync-and-disks",
        7,
        "eclipse",
        DISK_FAULTS,
        {"cluster": FAST_CLUSTER, **build_byzantine_table("corrupt-sync", "0")},
    ),
    Scenario(
        "equivocate-and-disks-unguarded",
        7,
        "faulty-leaders",
        DISK_FAULTS,
        {
            "cluster": FAST_CLUSTER,
            "guard": {"level": "off"},
            **build_byzantine_table("equivocate", "0"),
        },
    ),
    # The batch limit allows 7,500 of the 20,000 commands/s, and the mempools fill.
    Scenario(
        "overload",
        4,
        "starve-batches",
        ("kill_leader", "pause_leader", "wipe_disks", "kill_all"),
        {
            "cluster": dict.fromkeys(("max_block_bytes", "mempool_bytes"), 1 << 20)
            | {"max_run_bytes": 1 << 17},
            "guard": {"batch_limit_envelope": [1000, 3000]},
        },
    ),
    Scenario(
        "thin-distant-links",
        7,
        "audit",
        ("kill_leader", "swap_stopped_nodes", "wipe_disks", "kill_all"),
        {"network": {"preset": "wan", "bandwidth_mbit_per_s": 20, "loss_fraction": 0.01}},
        rate_per_s=2000,
    ),
    # With f+1 faulty nodes `progress` is not promised. It is still required: equivocators vote.
    Scenario(
        "restored-disk-beside-f-byzantine",
        4,
        "audit",
        ("roll_back_disks_beyond_f", "roll_back_disks_beyond_f_and_kill_all", "kill_all"),
        {"cluster": FAST_CLUSTER, **build_byzantine_table("equivocate")},
    ),
    Scenario(
        "padded-hints",
        7,
        "audit",
        ("kill_leader", "pause_leader", "kill_all"),
        has_padded_hints=True,
    ),
    Scenario(
        "rolling-wipe",
        4,
        "good",
        ("wipe_every_disk_in_turn", "kill_all", "wipe_every_disk_in_turn", "kill_all"),
        {"cluster": FAST_CLUSTER},
    ),
    Scenario(
        "replaced-hosts",
        4,
        "good",
        (
            "replace_every_host_in_turn",
            "kill_all",
            "recover_halted_cluster",
            "replace_every_host_in_turn",
            "kill_all",
        ),
        {"live": {"start_timeout_s": 45}},  # `up` waits that long in the halted cluster
        host_count=4,
        base_port=19_100,
    ),
    Scenario(
        "recover",
        7,
        "adaptive-adversary",
        (
            "recover_with_quorum_of_disks",
            "wipe_disks",
            "recover_halted_cluster",
            "recover_halted_cluster",
            "kill_all",
        ),
    ),
    Scenario(
        "rolling-wipe-beside-f-byzantine",
        4,
        "faulty-leaders",
        ("wipe_every_disk_in_turn", "kill_all", "wipe_every_disk_in_turn", "kill_all"),
        {"cluster": FAST_CLUSTER, "guard": {"level": "off"}, **build_byzantine_table("equivocate")},
    ),
    Scenario(
        "replaced-hosts-beside-corrupt-sync",
        7,
        "good",
        ("replace_every_host_in_turn", "kill_all"),
        {"cluster": FAST_CLUSTER, **build_byzantine_table("corrupt-sync", "0")},
        rate_per_s=8000,
        host_count=7,
        base_port=19_200,
    ),
    *(
        Scenario(
            f"recover-beside-{behavior}",
            7,
            "faulty-leaders",
            (
                "recover_with_stale_byzantine_disks",
                "recover_with_quorum_of_disks",
                "recover_after_interruption",
                "recover_with_stale_byzantine_disks",
                "kill_all",
            ),
            {"cluster": FAST_CLUSTER, **build_byzantine_table(behavior)},
        )
        for behavior in ("equivocate", "withhold-payload")
    ),
    Scenario(
        "rolling-restart",
        7,
        "good",
        ("restart_nodes_in_turn", "kill_leader", "kill_all"),
    ),
    Scenario(
        "striped-payloads",
        10,
        "audit",
        ("kill_leader", "wipe_disks", "pause_leader", "kill_all"),
        {
            "cluster": {"direct_broadcast_bytes": 0, "min_striped_bytes": 1},
            "byzantine": [
                {"behavior": "inconsistent-encoding", "nodes": "0"},
                {"behavior": "withhold-payload", "nodes": "1"},
            ],
        },
        rate_per_s=1000,
        value_bytes=(54, 50_000),
    ),
    # Above 32 nodes, restarted nodes share a poll instead of asking each peer.
    Scenario(
        "restart-poll",
        34,
        "flapping",
        ("kill_quorum", "roll_back_disks", "wipe_disks_and_kill_all", "kill_all"),
        build_byzantine_table("equivocate", "0,1,2"),
        rate_per_s=2000,
    ),
    Scenario(
        "upgrade",
        4,
        "good",
        ("kill_leader", "upgrade_after_kill", "wipe_disks", "recover_halted_cluster", "kill_all"),
    ),
    Scenario(
        "upgrade-with-lost-disks",
        7,
        "flapping",
        ("upgrade_with_lost_disks", "swap_stopped_nodes", "kill_all"),
        {"network": {"preset": "wan", "bandwidth_mbit_per_s": 200}},
    ),
    Scenario(
        "upgrade-halted",
        4,
        "audit",
        ("kill_leader", "upgrade_halted_cluster", "kill_all"),
        {"cluster": FAST_CLUSTER},
    ),
    Scenario(
        "upgrade-on-hosts",
        4,
        "good",
        ("kill_all", "upgrade_after_kill", "wipe_every_disk_in_turn", "kill_all"),
        {"cluster": FAST_CLUSTER},
        host_count=4,
        base_port=19_300,
    ),
    # The unique keys' values have 96% of the largest size that the client accepts here.
    Scenario(
        "large-values-on-thin-links",
        16,
        "good",
        ("kill_leader", "pause_leader", "kill_all", "kill_leader", "kill_all"),
        {"network": {"bandwidth_mbit_per_s": 10}},
        rate_per_s=10,
        value_bytes=(54, 600_000),
        fault_delay_s=10,
    ),
    # The puts alone are as large as one link's rate, and each crosses a leader's link three times.
    Scenario(
        "overloaded-links",
        4,
        "good",
        ("kill_leader", "swap_stopped_nodes", "wipe_disks", "kill_all"),
        {"network": {"bandwidth_mbit_per_s": 10}},
        rate_per_s=2000,
        value_bytes=(1000, 1000),
    ),
    # A session changes its owner every 4 s, and a node sends the earlier owners' messages again.
    Scenario(
        "session-takeover",
        4,
        "flapping",
        ("kill_leader", "pause_leader", "kill_quorum", "pause_all", "kill_all"),
        {"cluster": FAST_CLUSTER, **build_byzantine_table("replay-messages")},
        client_kill_interval_s=1,
    ),
    Scenario(
        "stretch-timeout",
        7,
        "scripted",
        ("kill_leader", "kill_all"),
        {"advisor": {"phases": [{"timeout_ms": "maximum"}]}}
        | build_byzantine_table("stretch-timeout"),
    ),
    *(
        Scenario(behavior, 7, advisor, ("kill_leader", "kill_all"), build_byzantine_table(behavior))
        for behavior, advisor in ADVISOR_BY_BEHAVIOR.items()
    ),
    Scenario(
        "replay-faults",
        31,
        "audit",
        tables={
            "duration_s": 40,
            "faults": [
                {"kind": "crash", "nodes": "f", "window_s": [5, 12], "restart_disk": "empty"},
                {"kind": "pause", "nodes": "leader", "window_s": [20, 23]},
                {"kind": "power_loss", "nodes": "all", "window_s": [27, 28]},
            ],
        },
    ),
    Scenario("replay-byzantine", 7, "slow", tables=build_byzantine_table("equivocate")),
)
