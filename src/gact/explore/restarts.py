"""Random schedules that aim at the abstention of restarted nodes."""

from random import Random

from gact.spec.node_sets import format_node_set
from gact.spec.schema import Table

_ROUND_INTERVAL_S = 0.4
_ROLLBACK_COUNT = 5


def draw_rollbacks(random: Random, node_count: int) -> Table:
    """Roll f nodes back with their signing records, just after votes that few nodes have seen.

    No node is Byzantine, so the abstention must exclude each second vote, second proposal and vote
    after a timeout.
    """
    f = (node_count - 1) // 3
    faults: list[Table] = []
    start_s = 3.0
    for _ in range(_ROLLBACK_COUNT):
        start_s = (start_s + random.uniform(3, 6)) // _ROUND_INTERVAL_S * _ROUND_INTERVAL_S
        start_s += random.uniform(0, _ROUND_INTERVAL_S)
        isolated_s = random.uniform(0.05, 3)
        crash_s = start_s + isolated_s - 0.04
        # The restored nodes and f others form certificates that the remaining nodes do not see.
        witnesses = random.sample(range(f, node_count), f)
        faults += [
            {
                "kind": "partition",
                "nodes": format_node_set([*range(f), *witnesses]),
                "one_way": random.random() < 0.7,
                "window_s": _build_window(start_s, isolated_s),
            },
            {
                "kind": "partition",
                "nodes": format_node_set(witnesses),
                "window_s": _build_window(crash_s, random.uniform(0.1, 3)),
            },
            {
                "kind": "crash",
                "nodes": format_node_set(range(f)),
                "window_s": _build_window(crash_s, random.uniform(0.05, 0.3)),
                "restart_disk": "old",
                "rollback_s": round(isolated_s + random.uniform(0.5, 2.5), 3),
                "rollback_signing_record": True,
            },
        ]
        start_s = crash_s + 1
    return {"duration_s": int(start_s) + 8, "byzantine": [], "faults": faults}


def draw_rolling_restart(random: Random, node_count: int) -> Table:
    """Restart all nodes in turn, up to three times, with at most f down at once."""
    group_size = random.randint(1, (node_count - 1) // 3)
    down_s = random.uniform(0.1, 3)
    interval_s = round(down_s + random.uniform(0.2, 2), 3)
    pass_s = -(-node_count // group_size) * interval_s
    start_s, pass_count = random.uniform(1, 3), random.randint(1, 3)
    faults = [
        {
            "kind": random.choice(["crash", "power_loss"]),
            "nodes": "all",
            "window_s": _build_window(start_s + index * pass_s, down_s),
            "rolling_interval_s": interval_s,
            "rolling_node_count": group_size,
        }
        for index in range(pass_count)
    ]
    return {"duration_s": int(start_s + pass_count * pass_s) + 2, "byzantine": [], "faults": faults}


def _build_window(start_s: float, length_s: float) -> list[float]:
    return [round(start_s, 3), round(start_s + length_s, 3)]
