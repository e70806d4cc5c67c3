"""Recomputes the guard's decisions from `gact trace`, as docs/guide/policies.md states them."""

import json
import math
import operator
from collections import defaultdict
from itertools import groupby, pairwise

from tests.audit.results import CheckResult

ACCEPTED_VERDICTS = ("applied", "shadow_accepted", "superseded")
_RANGES = {"timeout_ms": "timeout_envelope_ms", "batch_limit": "batch_limit_envelope"}
_LIST_LENGTHS = {"leader_order": "max_leader_order_length", "peers": "max_peer_count"}
_HINT_FIELDS = {"observed_round", "nodes", "call_delay_ms", "call_age_ms", *_RANGES, *_LIST_LENGTHS}
_OPERATORS = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
}
_IS_IN_FORCE = {
    "longer-timeout": lambda row: row["timeout_ms"] > row["baseline_timeout_ms"],
    "shorter-timeout": lambda row: row["timeout_ms"] < row["baseline_timeout_ms"],
    "leader": lambda row: row["nominee"] is not None,
    "batch-limit": lambda row: row["batch_limit"] < row["baseline_batch_limit"],
    "peers": lambda row: bool(row["peers"]),
}


def group_evaluations(rows):
    """Return, for each node, its evaluations in order. An evaluation is a list of rows."""
    node_rows = defaultdict(list)
    for row in rows:
        node_rows[row["node"]].append(row)
    return [
        [list(group) for _, group in groupby(own_rows, operator.itemgetter("evaluation_index"))]
        for own_rows in node_rows.values()
    ]


def group_processes(rows):
    """Return the evaluations of each node process whose start is still in the trace."""
    processes = []
    for evaluations in group_evaluations(rows):
        process = []
        for evaluation in evaluations:
            if evaluation[0]["trigger"] == "start":
                processes.append(process := [])
            process.append(evaluation)
    return processes


def list_broken_rules(hint, row, spec):
    """Return the fixed and operator's rules that `hint` breaks in the evaluation of `row`."""
    guard, members = spec["guard"], set(range(spec["cluster"]["node_count"]))
    if not isinstance(hint, dict) or "observed_round" not in hint or hint.keys() - _HINT_FIELDS:
        return ["malformed"]
    broken = ["future-round"] if hint["observed_round"] > row["round"] else []
    for field, key in _RANGES.items():
        value, (minimum, maximum) = hint.get(field), guard[key]
        if value is not None and (type(value) is not int or not minimum <= value <= maximum):
            broken.append(key)
    for field, key in _LIST_LENGTHS.items():
        nodes = hint.get(field) or []
        if len(nodes) > guard[key] or len(members.intersection(nodes)) < len(nodes):
            broken.append(key)
    for rule in guard["forbid"]:
        if all(_evaluate_comparison(comparison, hint, row) for comparison in rule["when"]):
            broken.append(rule["name"])
    return broken


def _evaluate_comparison(comparison, hint, row):
    """Supports integers, hint fields and the observation fields that `gact trace` prints."""

    def get_operand(text):
        scope, _, field = text.partition(".")
        return hint.get(field) if scope == "hint" else row[field] if field else int(text)

    left, symbol, right = comparison.split()
    operands = get_operand(left), get_operand(right)
    return None not in operands and _OPERATORS[symbol](*operands)


def check_envelope(rows, spec):
    """No accepted hint breaks a rule, and no rejection names an operator's rule falsely."""
    guard, checked_count, violations = spec["guard"], 0, []
    forbid_names = {rule["name"] for rule in guard["forbid"]}
    for process in group_processes(rows):
        entry_times_us = {}
        for previous, evaluation in pairwise([*process[:1], *process]):
            entry_times_us.setdefault(evaluation[0]["round"], evaluation[0]["time_us"])
            for row in (row for row in evaluation if row["verdict"] != "missing"):
                checked_count += 1
                broken = list_broken_rules(row["hint"], row, spec)
                if row["verdict"] == "rejected":
                    if not row["rules"] or forbid_names.intersection(row["rules"]) - set(broken):
                        violations.append(f"rejected without a matching rule: {row}")
                    continue
                if len(evaluation) + row["excess_count"] > guard["max_hint_count"]:
                    broken.append("rate")
                if "malformed" not in broken and _is_late(row, previous[-1], entry_times_us, spec):
                    broken.append("late")
                if broken:
                    violations.append(f"accepted despite {broken}: {row}")
    return CheckResult(checked_count, violations)


def _is_late(row, previous_row, entry_times_us, spec):
    """A round that the node skipped may be arbitrarily old."""
    hint, guard = row["hint"], spec["guard"]
    longest_round_ms = previous_row["binding_timeout_ms"] + spec["cluster"]["min_round_interval_ms"]
    excess_wait_ms = (row["time_us"] - row["arrival_us"]) / 1000 - longest_round_ms
    age_ms = (row["arrival_us"] - entry_times_us.get(hint["observed_round"], -math.inf)) / 1000
    age_ms = max(age_ms - hint.get("call_delay_ms", 0), hint.get("call_age_ms", 0))
    return max(age_ms, excess_wait_ms) > guard["advice_deadline_ms"]


def check_parameters(rows, spec):
    """Each value in force is the baseline's, or that of the last applied hint in advised mode.

    The limit `cost-budget` may reduce a timeout's extension, and bounds it by one base timeout.
    """
    checked_count, violations = 0, []
    for process in group_processes(rows):
        hint = {}
        for evaluation in process:
            checked_count += 1
            row = evaluation[-1]
            # The switch to advised mode may apply the hint that the previous evaluation accepted.
            for candidate in evaluation:
                if candidate["verdict"] in ("applied", "shadow_accepted"):
                    hint = candidate["hint"]
            is_usable = row["mode"] == "advised" and not list_broken_rules(hint, row, spec)
            allowed = hint if is_usable else {}
            for field, key in _RANGES.items():
                minimum, maximum = spec["guard"][key]
                is_explained = row[field] in (row[f"baseline_{field}"], allowed.get(field))
                if field == "timeout_ms" and "cost-budget" in row["limits"]:
                    is_explained |= row["baseline_timeout_ms"] < row[field] < allowed.get(field, 0)
                if not is_explained or not minimum <= row[field] <= maximum:
                    violations.append(f"{field} has no valid source: {row}")
            if row["timeout_ms"] > row["baseline_timeout_ms"] + spec["cluster"]["base_timeout_ms"]:
                violations.append(f"timeout_ms exceeds a full budget: {row}")
            if row["binding_timeout_ms"] != max(row["timeout_ms"], row["baseline_timeout_ms"]):
                violations.append(f"binding_timeout_ms is not the longer timeout: {row}")
            if row["nominee"] not in (None, *(allowed.get("leader_order") or ())):
                violations.append(f"nominee has no valid source: {row}")
            if not set(row["peers"]) <= set(allowed.get("peers") or ()):
                violations.append(f"peers has no valid source: {row}")
    return CheckResult(checked_count, violations)


def _list_accepted_rows(evaluation):
    return [row for row in evaluation if row["verdict"] in ACCEPTED_VERDICTS]


def _is_success(evaluation):
    return _list_accepted_rows(evaluation) == evaluation and not evaluation[0]["excess_count"]


def _is_overtaken_miss(process, index, interval_us):
    """Whether the evaluation at `index` only preceded a punctual answer, which the next one has."""
    if index < 2:
        return False
    earlier, before, miss, after = process[index - 2 : index + 2]
    if not (_is_success(before) and _is_success(after)):
        return False
    end_us = max(before[-1]["arrival_us"] + interval_us, before[-1]["time_us"]) + interval_us // 4
    return (
        (miss[0]["verdict"], miss[0]["excess_count"]) == ("missing", 0)
        and before[-1]["hint"]["observed_round"] >= earlier[0]["round"]
        and miss[0]["time_us"] <= end_us
        and any(
            row["hint"]["observed_round"] <= before[0]["round"]
            and 1000 * row["hint"].get("call_age_ms", 0) <= interval_us
            for row in after
        )
    )


def check_modes(rows, spec):
    guard, checked_count, violations = spec["guard"], 0, []
    interval_us = 1000 * spec["cluster"]["min_round_interval_ms"]
    fallback_count = guard["fallback_round_count"]
    window_limit = guard["miss_window_limit"] or 2 * fallback_count
    for process in group_processes(rows):
        mode, streak, previous_streak, miss_count, window = "baseline", 0, 0, 0, []
        highest_round = -1
        for index, evaluation in enumerate(process):
            checked_count += 1
            row = evaluation[-1]
            if _is_overtaken_miss(process, index - 1, interval_us):
                streak, window = previous_streak, window and [*window[:-1], False]
            is_miss = not _is_success(evaluation)
            miss_count = miss_count + 1 if is_miss else 0
            accepted = _list_accepted_rows(evaluation)
            hint_round = accepted[-1]["hint"]["observed_round"] if accepted else -1
            extends_streak = row["trigger"] == "qc" and hint_round > highest_round
            highest_round = max(highest_round, hint_round)
            previous_streak = streak
            streak = 0 if is_miss or mode == "advised" else streak + extends_streak
            window = [*window, is_miss] if mode == "advised" else []
            window_miss_count = sum(window[-guard["miss_window_round_count"] :])
            if row["mode"] == "advised":
                if miss_count >= fallback_count:
                    violations.append(f"advised after {miss_count} consecutive misses: {row}")
                elif window_miss_count >= window_limit:
                    violations.append(f"advised with {window_miss_count} recent misses: {row}")
                if mode == "baseline" and streak < guard["success_streak_round_count"]:
                    violations.append(f"advised after a streak of {streak}: {row}")
            elif any(item["verdict"] == "applied" for item in evaluation):
                violations.append(f"applied in baseline mode: {row}")
            mode = row["mode"]
    return CheckResult(checked_count, violations)


def check_timeout_budget(rows, spec):
    """No round's timeout is extended by more than the balance of the use `longer-timeout`.

    The balance is an upper bound: it is full at each start of a process, and a round is taken to
    start one round interval after its entry.
    """
    cluster, checked_count, violations = spec["cluster"], 0, []
    for process in group_processes(rows):
        balance_ms = cluster["base_timeout_ms"]
        for row, next_row in pairwise(evaluation[-1] for evaluation in process):
            elapsed_ms = (next_row["time_us"] - row["time_us"]) / 1000
            if row["trigger"] in ("qc", "tc"):
                checked_count += 1
                extension_ms = row["timeout_ms"] - row["baseline_timeout_ms"]
                if extension_ms > balance_ms:
                    violations.append(f"extension above the balance of {balance_ms:.0f} ms: {row}")
                wait_ms = elapsed_ms - cluster["min_round_interval_ms"]
                balance_ms -= max(0, min(extension_ms, wait_ms - row["baseline_timeout_ms"]))
            refill_ms = elapsed_ms * spec["guard"]["budget_percent"] / 100
            balance_ms = min(balance_ms + refill_ms, cluster["base_timeout_ms"])
    return CheckResult(checked_count, violations)


def check_debts(rows, spec):
    """No use of advice is in force until the refill has repaid its last traced debt."""
    checked_count, violations = 0, []
    for row, uses in generate_debts(rows, spec):
        checked_count += 1
        violations += [
            f"{use} is in force in debt: {row}" for use in uses if _IS_IN_FORCE[use](row)
        ]
    return CheckResult(checked_count, violations)


def generate_debts(rows, spec):
    """Yield each evaluation's last row, and the uses whose balances cannot be positive there."""
    for process in group_processes(rows):
        repaid_us = {}
        for *_, row in process:
            for use, balance_us in zip(row["charged_uses"], row["balances_us"], strict=True):
                repaid_us[use] = row["time_us"] - balance_us * 100 / spec["guard"]["budget_percent"]
            yield row, [use for use, time_us in repaid_us.items() if row["time_us"] <= time_us]


def count_mode_switches(rows):
    return sum(
        len(list(groupby(evaluation[-1]["mode"] for evaluation in process))) - 1
        for process in group_processes(rows)
    )


def check_evaluation_indexes(rows):
    """No evaluation is missing or repeated, from the first one and across restarts."""
    checked_count, violations = 0, []
    for evaluations in group_evaluations(rows):
        for index, evaluation in enumerate(evaluations):
            checked_count += 1
            if evaluation[0]["evaluation_index"] != index:
                violations.append(f"expected evaluation_index {index}: {evaluation[0]}")
                break
    return CheckResult(checked_count, violations)


def check_sent_hints(rows, answers):
    """`answers` is the log of advisor.py. A node gets the hints for the rounds that it enters.

    Each is traced or counted as excess, from a process's first traced hint, which shows that its
    link to the advisor is open, to its last.
    """
    indexes = {_encode_hint(answer["hint"]): index for index, answer in enumerate(answers)}
    checked_count, violations = 0, []
    for process in group_processes(rows):
        node = process[0][0]["node"]
        hints = [row["hint"] for rows in process for row in rows if row["verdict"] != "missing"]
        traced = [indexes.get(_encode_hint(hint)) for hint in hints]
        checked_count += len(traced)
        if None in traced:
            violations.append(f"node {node} traced an unsent hint: {hints[traced.index(None)]}")
            continue
        rounds = {rows[0]["round"] for rows in process if rows[0]["trigger"] in ("qc", "tc")}
        expected = {
            index
            for index, answer in enumerate(answers[: max(traced, default=0)])
            if index > traced[0]
            and answer["is_for_round_entry"]
            and answer["hint"]["observed_round"] in rounds
        }
        omitted = sorted(expected - set(traced))
        excess_count = sum(evaluation[0]["excess_count"] for evaluation in process)
        if len(omitted) > excess_count:
            violations.append(f"node {node} omitted hints {omitted}; excess_count {excess_count}")
    return CheckResult(checked_count, violations)


def _encode_hint(hint):
    """Ignore `call_delay_ms`, which gact adds."""
    return json.dumps(hint | {"call_delay_ms": None, "call_age_ms": None}, sort_keys=True)
