"""Random schedules that aim at a sync response which arrives after a snapshot has overtaken it."""

from random import Random

from gact.replication.schedule import LeaderSchedule
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from gact.spec.node_sets import format_node_set
from gact.spec.schema import Table

_SNAPSHOT_HEIGHT = 10
# In Jolteon, the block at that height and its rival have then been proposed, but no child has.
_FIRST_CUT_S, _SECOND_CUT_S = 16.2, 20.95


def draw_late_response(random: Random, table: Table) -> Table:
    """Return the experiment that replaces `table`.

    Two leaders each certify a block at a snapshot's height, and are cut off with its QC. The
    cluster commits the first block as an ancestor. A lagging node installs that snapshot on a slow
    link, while the second leader's response with the rival is under way.
    """
    node_count = random.randint(7, 9)
    table = {
        **{key: table[key] for key in ("name", "seed", "drain_timeout_s", "guard")},
        "duration_s": 56,
        "advisor": {"kind": "none"},
        "cluster": {
            "node_count": node_count,
            "min_round_interval_ms": 1600,
            "base_timeout_ms": 4000,
            "snapshot_interval_block_count": _SNAPSHOT_HEIGHT,
            "max_run_bytes": 20_000,
        },
        "network": {
            "regions": ["nodes", "clients"],
            "node_regions": [{"region": "nodes"}],
            "round_trip_ms": [[1000, 1], [1, 1]],
            "congestion_control": "none",
        },
        "load": table["load"]
        | {"client_regions": [{"region": "clients"}], "rate_per_s": 20, "command_size_bytes": 2000},
    }
    config = build_cluster_config(build_experiment(table))
    view, schedule = config.views.get_view(_SNAPSHOT_HEIGHT), LeaderSchedule(config)
    first, second = (schedule.get_baseline_leader(item) for item in (view, view + 1))
    leaders = [schedule.get_baseline_leader(item) for item in range(1, view + 3)]
    candidates = [node for node in range(node_count) if node not in (first, second)]
    lagging = min(candidates, key=lambda node: (node in leaders, random.random()))
    others = [node for node in range(node_count) if node not in (second, lagging)]
    slow_link = {"direction": "ingress", "bandwidth_mbit_per_s": random.choice([0.3, 0.4, 0.6])}
    delay = {"one_way": True, "delay_ms": random.randint(8000, 15_000)}
    table["faults"] = [
        _build_cut([lagging], others, [0, 39], is_one_way=False),
        _build_cut([lagging], [second], [0, 23], is_one_way=False),
        _build_cut([first], [*candidates, second], [_FIRST_CUT_S, _SECOND_CUT_S]),
        _build_cut([second], others, [_SECOND_CUT_S, 55]),
        _build_cut(others, [second], [23, 55]),
        {"kind": "bandwidth", "nodes": str(lagging), "window_s": [38, 55], **slow_link},
        {"kind": "latency", "nodes": str(second), "window_s": [23, 55], **delay},
    ]
    return table


def _build_cut(
    senders: list[int], receivers: list[int], window_s: list[float], is_one_way: bool = True
) -> Table:
    groups = [format_node_set(senders), format_node_set(set(receivers) - set(senders))]
    return {"kind": "partition", "groups": groups, "one_way": is_one_way, "window_s": window_s}
