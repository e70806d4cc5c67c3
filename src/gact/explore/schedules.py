"""Random experiments that stay within the fault model."""

from random import Random
from typing import get_args

from gact.advisors.scripted.presets import PRESET_PHASES
from gact.explore.conditions import draw_conditions, draw_log_uniform
from gact.explore.late_responses import draw_late_response
from gact.explore.restarts import draw_rollbacks, draw_rolling_restart
from gact.spec.faults import LEADER, Behavior, FaultKind
from gact.spec.node_sets import format_node_set
from gact.spec.schema import Table

# Partitions and equivocation reach the most states that matter for safety, so they weigh more.
_FAULT_KINDS = (*get_args(FaultKind), *["partition"] * 4, *["power_loss"] * 2)
_ENCODER = "inconsistent-encoding"  # drawn with the stripes
_BEHAVIORS = (*[item for item in get_args(Behavior) if item != _ENCODER], *["equivocate"] * 6)
_STRIPED_FRACTION = 0.25
# These shares keep the mean cost of a schedule low.
_WIDE_FRACTION = 0.15
_CLIENT_TRAFFIC_FRACTION = 0.1
_LARGE_CLUSTER_FRACTION = 0.01
_RESTART_FRACTION = 0.04
_LATE_RESPONSE_FRACTION = 0.02
_MAX_WIDE_LOAD_BYTES = 6 << 20
_HINT_VALUES: dict[str, list[int | str]] = {
    "timeout_ms": [1, 150, 390, 410, 450, 500, 900, 6000, 6001, "lowest-accepted", "adaptive"],
    "batch_limit": [0, 4, 5, 20, 65536, 65537, "lowest-accepted", "adaptive"],
    "leader_order": ["healthy", "faulty", "random"],
    "peers": ["healthy", "faulty", "random"],
}


def draw_schedule(seed: int, index: int) -> Table:
    """At most f nodes are ever Byzantine or lose synced data. Other faults hit any number."""
    random, range_random = Random(f"{seed}/{index}"), Random(f"{seed}/{index}/ranges")
    node_count, quantile = random.choice([4, 4, 4, 5, 6, 7, 7, 10]), range_random.random()
    if quantile < _LARGE_CLUSTER_FRACTION:
        node_count = draw_log_uniform(range_random, 4, 1000)
    stripe_random = Random(f"{seed}/{index}/stripes")
    is_striped = quantile >= _WIDE_FRACTION + _CLIENT_TRAFFIC_FRACTION
    is_striped &= stripe_random.random() < _STRIPED_FRACTION
    if is_striped and stripe_random.random() < 0.25:
        node_count = stripe_random.choice([13, 20, 31, 61])  # these can have several groups
    table = _ScheduleGenerator(random, node_count).draw_experiment(f"explore-{seed}-{index}")
    response_random = Random(f"{seed}/{index}/responses")
    if response_random.random() < _LATE_RESPONSE_FRACTION:
        return draw_late_response(response_random, table)
    if quantile < _WIDE_FRACTION + _CLIENT_TRAFFIC_FRACTION:
        _widen_schedule(range_random, table, node_count)
        if quantile >= _WIDE_FRACTION:
            _add_client_traffic(range_random, table)
    elif quantile >= 1 - _RESTART_FRACTION:
        draw_faults = range_random.choice([draw_rollbacks, draw_rollbacks, draw_rolling_restart])
        table |= draw_faults(range_random, node_count)
    if is_striped:
        _stripe_payloads(stripe_random, table)
    return table


def _stripe_payloads(random: Random, table: Table) -> None:
    """Otherwise only a widened schedule has payloads that are large enough."""
    table["cluster"] |= {"direct_broadcast_bytes": 0, "min_striped_bytes": random.choice([1, 1500])}
    if table["byzantine"] and random.random() < 0.3:
        table["byzantine"].append({"behavior": _ENCODER, "nodes": table["byzantine"][0]["nodes"]})


def _add_client_traffic(random: Random, table: Table) -> None:
    """Let many sessions of a widened `table` compete for incoming links, or read large values."""
    network, load = table["network"], table["load"]
    if random.random() < 0.75:
        network["ingress_mbit_per_s"] = network["bandwidth_mbit_per_s"]
        network["bandwidth_mbit_per_s"] *= random.choice([1, 1, 4, 100])
    load["session_count"] = load["client_count"] = random.choice([2, 16, 64])
    load["rate_per_s"] *= random.choice([1, 4])
    if random.random() < 0.5:
        load |= {"read_fraction": random.choice([0.9, 1.0]), "preload_keys": True}


def _widen_schedule(random: Random, table: Table, node_count: int) -> None:
    """Give `table` any link and command size for which `progress` is promised, and a backlog."""
    conditions = draw_conditions(random, node_count)
    size_bytes, duration_s = conditions.command_size_bytes, table["duration_s"]
    table["network"] = conditions.build_network_table()
    table["cluster"] |= {"max_run_bytes": conditions.max_run_bytes, "max_block_bytes": 8 << 20}
    table["guard"] |= {
        "timeout_envelope_ms": [500, conditions.max_timeout_ms],
        "batch_limit_envelope": [1000, 65536],
    }
    # Up to three times what the links carry, of which one second may hold most.
    load_bytes = random.choice([0.1, 0.5, 3]) * conditions.block_bytes_per_s * duration_s
    command_count = min(min(load_bytes, _MAX_WIDE_LOAD_BYTES) / size_bytes, 50_000)
    multiplier, start_s = random.choice([1, 30]), random.randrange(duration_s)
    table["load"] |= {
        "command_size_bytes": size_bytes,
        "rate_per_s": command_count / (duration_s + multiplier - 1),
        "bursts": [{"window_s": [start_s, start_s + 1], "rate_multiplier": multiplier}],
    }


class _ScheduleGenerator:
    def __init__(self, random: Random, node_count: int) -> None:
        self._random = random
        self._nodes = list(range(node_count))
        self._duration_s = random.choice([8, 12, 16])
        untrusted = random.sample(self._nodes, (len(self._nodes) - 1) // 3)
        byzantine_count = sum(random.random() < 0.65 for _ in untrusted)
        self._byzantine = untrusted[:byzantine_count]
        self._rolled_back = untrusted[byzantine_count:]

    def draw_experiment(self, name: str) -> Table:
        random = self._random
        return {
            "name": name,
            "seed": random.randrange(1 << 31),
            "duration_s": self._duration_s,
            "drain_timeout_s": 600,  # a stall has to outlast the `progress` deadline to count
            "cluster": {
                "node_count": len(self._nodes),
                "base_timeout_ms": random.choice([1000, 1000, 2000]),
                "leader_schedule": random.choice(["reputation"] * 3 + ["round-robin"]),
                "snapshot_interval_block_count": random.choice([1, 4, 8, 256]),
                "direct_broadcast_bytes": random.choice([0, 1 << 20]),
                "max_run_bytes": 2048,
                # With the small limit, a backlog fills blocks and a sync response holds only one.
                "max_block_bytes": random.choice([4096, 8 << 20]),
            },
            "network": {
                "preset": random.choice(["lan", "lan", "wan"]),
                "jitter_ms": random.choice([0.1, 10, 50]),
            },
            "hardware": {"clock_drift_ppm": random.choice([0, 0, 1000])},
            "load": {
                "rate_per_s": 10,
                "command_size_bytes": 300,
                "key_count": 4,
                "read_fraction": 0.4,
                "session_count": 2,
                "client_count": 2,
                "run_interval_ms": 400,
                "timeout_ms": 1_000_000,
            },
            "guard": {
                "level": random.choice(["full", "full", "envelope-only", "off"]),
                "success_streak_round_count": random.randint(1, 5),
                "batch_limit_envelope": [5, 65536],
            },
            "advisor": self._draw_advisor(),
            "byzantine": [self._draw_behavior() for _ in range(random.randint(1, 2))]
            if self._byzantine
            else [],
            "faults": [self._draw_fault() for _ in range(random.randint(0, 8))]
            + self._draw_final_crash(),
        }

    def _draw_window(self) -> list[float]:
        """Half of the windows start just after a proposal, while votes are in flight."""
        random = self._random
        start_s = random.uniform(0, self._duration_s - 2)
        if random.random() < 0.5:
            start_s = start_s // 0.4 * 0.4 + random.uniform(0, 0.03)
        end_s = min(start_s + 0.05 + random.expovariate(1 / 3), self._duration_s)
        return [round(start_s, 3), round(end_s, 3)]

    def _draw_subset(self, nodes: list[int]) -> str:
        count = self._random.choice([1, self._random.randint(1, len(nodes))])
        return format_node_set(self._random.sample(nodes, count))

    def _draw_groups(self) -> list[str]:
        """Split the correct nodes in two. Byzantine nodes reach both sides."""
        nodes = [node for node in self._nodes if node not in self._byzantine]
        self._random.shuffle(nodes)
        index = self._random.randint(1, len(nodes) - 1)
        return [format_node_set(nodes[:index]), format_node_set(nodes[index:])]

    def _draw_fault(self) -> Table:
        random = self._random
        kind = random.choice(_FAULT_KINDS)
        fault: Table = {"kind": kind, "window_s": self._draw_window()}
        if kind == "partition" and random.random() < 0.5:
            fault["groups"] = self._draw_groups()
        else:
            fault["nodes"] = LEADER if random.random() < 0.3 else self._draw_subset(self._nodes)
        if kind in ("crash", "power_loss"):
            fault["restart_disk"] = random.choice(["intact", "torn_tail"])
            if self._rolled_back and random.random() < 0.7:
                fault["nodes"] = self._draw_subset(self._rolled_back)
                fault["restart_disk"] = random.choice(["old", "empty", "damaged"])
        elif kind == "partition":
            fault["one_way"] = random.random() < 0.3
        elif kind in ("latency", "slow_disk"):
            fault["delay_ms"] = random.choice([50, 300, 900])
        elif kind == "packet_loss":
            fault["loss_fraction"] = random.choice([0.05, 0.4])
        elif kind == "bandwidth":
            fault["bandwidth_mbit_per_s"] = random.choice([0.1, 1])
        return fault

    def _draw_final_crash(self) -> list[Table]:
        """Stop the rest of the f nodes for good, so that each lagging node is needed again."""
        if not self._rolled_back or self._random.random() < 0.5:
            return []
        return [
            {"nodes": format_node_set(self._rolled_back), "window_s": [self._draw_window()[1], 1e9]}
        ]

    def _draw_behavior(self) -> Table:
        random = self._random
        behavior = random.choice(_BEHAVIORS)
        entry: Table = {"behavior": behavior, "nodes": format_node_set(self._byzantine)}
        if random.random() < 0.4:
            entry["window_s"] = self._draw_window()
        if random.random() < 0.5:
            if behavior == "equivocate":
                entry["groups"] = self._draw_groups()
            elif behavior in ("selective-send", "withhold-payload", "timeout-flood"):
                entry["targets"] = self._draw_subset(self._nodes)
            elif behavior == "stretch-timeout":
                entry["delay_ms"] = random.choice([0, 20, 100, 600])
        return entry

    def _draw_advisor(self) -> Table:
        random = self._random
        if random.random() < 0.3:
            return {"kind": random.choice(list(PRESET_PHASES))}
        phases = []
        for index in range(random.randint(1, 3)):
            fields = random.sample(list(_HINT_VALUES), random.randint(1, len(_HINT_VALUES)))
            phase: Table = {field: random.choice(_HINT_VALUES[field]) for field in fields}
            if index:
                phase["window_s"] = self._draw_window()
                phase["nodes"] = random.choice(["all", self._draw_subset(self._nodes)])
            phases.append(phase)
        return {"kind": "scripted", "phases": phases}
