"""Migrates the decoded JSON of a verdict that an earlier release stored."""

import re
from itertools import chain
from typing import Any

_REPLICATE_FAILURE = re.compile(r"\w+ fails in the advised run only: replicate (\d+): ")


def upgrade_verdict_table(table: dict[str, Any], version: int) -> None:
    if version < 2:
        _separate_lower_bounds(table)
    if version < 3:
        _describe_replicate_controls(table)
    if version < 4:
        _parse_pair_indexes(table)
    _mark_censored_lag(table)


def _separate_lower_bounds(table: dict[str, Any]) -> None:
    """The lower bound of a recovery time that never ended was stored as its value."""
    flags = {"first_commit_ms": "has_committed", "catch_up_ms": "has_caught_up"}
    for recovery in chain(*table["recoveries"].values()):
        bounds_ms = {name: recovery[name] for name, flag in flags.items() if not recovery[flag]}
        recovery.update(dict.fromkeys(bounds_ms), lower_bounds_ms=bounds_ms)


def _describe_replicate_controls(table: dict[str, Any]) -> None:
    """`replicate_count` counted controls, and not pairs."""
    if count := table.pop("replicate_count", 0):
        table["warnings"].append(f"its release ran replicate controls ({count}), and no pairs")


def _parse_pair_indexes(table: dict[str, Any]) -> None:
    """A failed promise named its replicate pair only in its description."""
    for harm in table["harms"]:
        if match := _REPLICATE_FAILURE.match(harm["description"]):
            harm["pair_index"] = int(match[1])


def _mark_censored_lag(table: dict[str, Any]) -> None:
    """Only the control's longest node lag is known to be a lower bound."""
    control = table["control"] or {}
    for item in table.get("statistics", ()) if control.get("is_node_lag_open") else ():
        is_longest = item["control"] == round(control["max_node_lag_ms"], 3)
        item["is_censored"] = item["metric"] == "max_node_lag_ms" and is_longest
