"""Applies the checks to a client record and to the output of `gact trace` and `gact log`."""

from collections import Counter
from operator import itemgetter

from polars import col

from tests.audit import history_checks, log_checks, trace_checks
from tests.audit.cli import read_rows
from tests.audit.history import OK

SESSION_DEADLINE_S = 85.5  # of docs/reference/promises.md with default timeouts, at its smallest


def list_byzantine_nodes(spec):
    """Supports the node sets "f" and lists of single ids."""
    nodes = set()
    for entry in spec["byzantine"]:
        is_relative = entry["nodes"] == "f"
        nodes.update(range(get_f(spec)) if is_relative else map(int, entry["nodes"].split(",")))
    return nodes


def get_f(spec):
    cluster = spec["cluster"]
    return (cluster["node_count"] - 1) // 3 if cluster["f"] is None else cluster["f"]


def evaluate_nodes(directories, spec, sent_hints=None, previous_rows=None):
    """Return results and figures. `directories` has one cluster or run directory per host.

    `previous_rows` is what an earlier release printed before an upgrade, by command. Its guard had
    other rules, so its evaluations are only checked for being unchanged.
    """
    byzantine_nodes = list_byzantine_nodes(spec)
    log, trace = (
        [
            row
            for directory in directories
            for row in read_rows(command, directory)
            if row["node"] not in byzantine_nodes
        ]
        for command in ("log", "trace")
    )
    results = {
        "agreement": log_checks.check_agreement(log),
        "evaluation indexes": trace_checks.check_evaluation_indexes(trace),
    }
    correct_nodes = set(range(spec["cluster"]["node_count"])) - byzantine_nodes
    if missing_nodes := correct_nodes - {row["node"] for row in log}:
        results["agreement"].violations.append(f"no rows of nodes {sorted(missing_nodes)}")
    if previous_rows:
        results["previous log"] = log_checks.check_kept_rows(previous_rows["log"], log)
        results["previous trace"] = log_checks.check_kept_rows(previous_rows["trace"], trace)
        get_key = itemgetter("node", "evaluation_index")
        previous_keys = set(map(get_key, previous_rows["trace"]))
        trace = [row for row in trace if get_key(row) not in previous_keys]
    debt_counts = Counter()
    if spec["guard"]["level"] == "full":
        results["envelope"] = trace_checks.check_envelope(trace, spec)
        results["parameters"] = trace_checks.check_parameters(trace, spec)
        results["modes"] = trace_checks.check_modes(trace, spec)
        results["timeout budget"] = trace_checks.check_timeout_budget(trace, spec)
        results["debts"] = trace_checks.check_debts(trace, spec)
        for _, uses in trace_checks.generate_debts(trace, spec):
            debt_counts.update(uses)
    if sent_hints is not None:
        results["sent hints"] = trace_checks.check_sent_hints(trace, sent_hints)
    figures = {
        "committed_count": log_checks.count_committed_commands(log),
        "applied_hint_count": sum(row["verdict"] == "applied" for row in trace),
        "rejected_hint_count": sum(row["verdict"] == "rejected" for row in trace),
        "mode_switch_count": trace_checks.count_mode_switches(trace),
        "debt_evaluation_counts": dict(debt_counts),
    }
    return results, figures


def evaluate_clients(history, spec, committed_count, outage_s=0):
    """Return results and figures. `outage_s` is the longest time with more than f nodes down."""
    interval_ms = spec["cluster"]["min_round_interval_ms"]
    results = {
        "read values": history_checks.check_read_values(history),
        "linearizability": history_checks.check_linearizability(history),
        "session order": history_checks.check_session_order(history),
        "loss": history_checks.check_loss(history),
        "command count": history_checks.check_command_count(history, committed_count, interval_ms),
        "starvation": history_checks.check_starvation(history, SESSION_DEADLINE_S + outage_s),
    }
    load = history.filter(col("client") < col("client").max())  # without the final read
    load_s = (load["start_ns"].max() - load["start_ns"].min()) / 1e9
    gaps_s = history_checks.measure_answer_gaps(history).sort("session")["gap_s"]
    figures = {
        "call_count": len(history),
        "answered_count": (history["status"] == OK).sum(),
        "answered_per_s": round((load["status"] == OK).sum() / load_s),
        "client_count": load["client"].n_unique(),
        "answer_gaps_s": gaps_s.round(1).to_list(),  # the first session has the short timeout
    }
    return results, figures
