"""Migrates a specification that an earlier release stored in a result, a plan or a cluster.

Every release stores all keys that it has. So a key that a stored table lacks was added later, and
it must describe what that release did instead of following the current default.
"""

from typing import Any, NamedTuple


class AddedKey(NamedTuple):
    path: str  # as in `--set`
    earlier_value: Any  # as decoded JSON
    # False if the value only describes a past run, and a standing cluster takes the default.
    applies_to_clusters: bool = True
    advisor_kinds: tuple[str, ...] = ()  # if not empty, other kinds ignore the key


_EXTERNAL = ("python", "command")

# A new key needs a row unless its default is what the earlier releases did.
ADDED_KEYS = (
    # After 99cec7e.
    AddedKey("replicate", 0),
    AddedKey("guard.budget_percent", 100.0, False),
    AddedKey("advisor.sandbox", False, False, _EXTERNAL),
    AddedKey("advisor.environment", [], False, _EXTERNAL),
    AddedKey("advisor.allow_network", True, False, _EXTERNAL),
    AddedKey("advisor.read_paths", [], False, _EXTERNAL),
    AddedKey("advisor.max_memory_bytes", 2**62, False, _EXTERNAL),
    AddedKey("advisor.max_scratch_bytes", 2**62, False, _EXTERNAL),
    AddedKey("advisor.max_log_bytes", 2**62, False, _EXTERNAL),
    AddedKey("advisor.digest", None, False, _EXTERNAL),
    AddedKey("verdict.min_acknowledged_ratio", 0.0, False),
    AddedKey("verdict.mean_latency_factor", 1e6, False),
    AddedKey("verdict.max_replicate_count", 0, False),
    # After 3562ee88.
    AddedKey("cluster.leader_schedule", "round-robin"),
    AddedKey("advisor.version", None),
    AddedKey("verdict.max_harm_probability", None),
    AddedKey("advisor.gpu_count", 0),
    AddedKey("advisor.max_concurrent_run_count", None),
    AddedKey("advisor.replica_count", None),
    AddedKey("advisor.max_batch_size", None),
    AddedKey("advisor.is_repeatable", None),
    AddedKey("network.congestion_control", "none"),
    AddedKey("hardware.cpu.parallel_verify_speedup", 1.0),
)


def upgrade_spec_table(spec: dict[str, Any], is_cluster: bool = False) -> None:
    """Convert `spec`, the decoded JSON of any earlier release, in place."""
    for key in ADDED_KEYS:
        is_ignored = key.advisor_kinds and spec["advisor"]["kind"] not in key.advisor_kinds
        if not is_ignored and (key.applies_to_clusters or not is_cluster):
            *table_names, name = key.path.split(".")
            table = spec
            for table_name in table_names:
                table = table.setdefault(table_name, {})
            table.setdefault(name, key.earlier_value)
