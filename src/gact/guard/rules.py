"""Envelopes and forbid rules. Every rule is evaluated, and a rule that raises rejects."""

from collections.abc import Callable

from gact.core.local import get_maximum, get_minimum
from gact.core.parameters import NodeObservation, Parameters
from gact.guard.facts import Facts
from gact.guard.hints import Hint, ReceivedHint
from gact.guard.policy import Policy
from gact.guard.records import Bounds
from gact.spec.comparisons import BASELINE_OPERANDS, Comparison

_MAX_UNGUARDED_VALUE = 2**31 - 1


def compute_bounds(
    policy: Policy,
    facts: Facts,
    baseline: Parameters,
    block_command_count: int,
    longest_round_ms: int,
) -> Bounds:
    """`block_command_count` is that of the largest recent block. No bound exceeds the baseline."""
    spec = policy.spec
    timeout_ms = batch_limit = 0
    if "timeout-near-round-time" in policy.enabled_rules:
        timeout_ms = longest_round_ms * (100 + spec.timeout_margin_percent) // 100
    if "batch-below-load" in policy.enabled_rules:
        # A leader's backlog includes its two uncommitted blocks. A full block hides the demand.
        batch_limit = max(
            block_command_count * (100 + spec.batch_margin_percent) // 100,
            facts.backlog_count // 2,
            baseline.batch_limit if facts.is_block_full else 0,
        )
    return Bounds(
        get_maximum(get_minimum(timeout_ms, baseline.timeout_ms), spec.timeout_envelope_ms[0]),
        max(min(batch_limit, baseline.batch_limit), spec.batch_limit_envelope[0]),
    )


def compute_batch_time_ms(policy: Policy, batch_limit: int) -> int:
    """Return the shortest timeout that the rule "timeout-short-for-batch" accepts."""
    return (policy.round_interval_us + batch_limit * policy.spec.command_cost_us) // 1000


def match_rules(
    policy: Policy,
    observation: NodeObservation,
    baseline: Parameters,
    bounds: Bounds,
    match_plugins: Callable[[Hint], list[str]] | None,
    received: ReceivedHint,
) -> tuple[str, ...]:
    """Return the names of all envelopes and forbid rules that reject the hint."""
    names = match_builtin_rules(policy, received, baseline, bounds)
    if policy.forbid_rules and received.hint is not None:
        names += match_operator_rules(policy, received.hint, observation, baseline)
    if match_plugins is not None and received.hint is not None:
        names += match_plugins(received.hint)
    return tuple(names)


def match_builtin_rules(
    policy: Policy, received: ReceivedHint, baseline: Parameters, bounds: Bounds
) -> list[str]:
    """Return the names of the envelopes and built-in forbid rules that reject the hint."""
    hint = received.hint
    if hint is None:
        return [received.error]
    if policy.spec.level == "off":
        return [] if _is_representable(hint) else ["malformed"]
    try:
        return _match_envelopes(policy, hint) + _match_forbids(policy, hint, baseline, bounds)
    except Exception:
        return ["rule-error"]


def match_operator_rules(
    policy: Policy, hint: Hint, observation: NodeObservation, baseline: Parameters
) -> tuple[str, ...]:
    def read_operand(operand: int | str) -> object:
        if isinstance(operand, int):
            return operand
        owner, _, name = operand.partition(".")
        if operand in BASELINE_OPERANDS:
            return getattr(baseline, name.removeprefix("baseline_"))
        return getattr(hint if owner == "hint" else observation, name)

    def evaluate_comparison(comparison: Comparison) -> bool:
        left, right = read_operand(comparison.left), read_operand(comparison.right)
        return left is not None and right is not None and comparison.compare_values(left, right)

    names: list[str] = []
    for rule in policy.forbid_rules:
        try:
            if all(map(evaluate_comparison, rule.comparisons)):
                names.append(rule.name)
        except Exception:
            names += [rule.name, "rule-error"]
    return tuple(names)


def _is_representable(hint: Hint) -> bool:
    nodes = (*(hint.leader_order or ()), *(hint.peers or ()))
    return (
        _is_within(hint.timeout_ms, (1, _MAX_UNGUARDED_VALUE))
        and _is_within(hint.batch_limit, (0, _MAX_UNGUARDED_VALUE))
        and all(0 <= node <= _MAX_UNGUARDED_VALUE for node in nodes)
    )


def _match_envelopes(policy: Policy, hint: Hint) -> list[str]:
    spec = policy.spec
    names = []
    if not _is_within(hint.timeout_ms, spec.timeout_envelope_ms):
        names.append("timeout-envelope")
    if not _is_within(hint.batch_limit, spec.batch_limit_envelope):
        names.append("batch-envelope")
    if not _are_distinct_members(policy, hint.leader_order, spec.max_leader_order_length):
        names.append("leader-order-envelope")
    if not _are_distinct_members(policy, hint.peers, spec.max_peer_count):
        names.append("peers-envelope")
    return names


def _match_forbids(policy: Policy, hint: Hint, baseline: Parameters, bounds: Bounds) -> list[str]:
    timeout_ms = baseline.timeout_ms if hint.timeout_ms is None else hint.timeout_ms
    batch_limit = baseline.batch_limit if hint.batch_limit is None else hint.batch_limit
    names = []
    if timeout_ms < bounds.min_timeout_ms:
        names.append("timeout-near-round-time")
    if batch_limit < bounds.min_batch_limit:
        names.append("batch-below-load")
    is_tighter = timeout_ms < baseline.timeout_ms or batch_limit > baseline.batch_limit
    if is_tighter and timeout_ms < compute_batch_time_ms(policy, batch_limit):
        names.append("timeout-short-for-batch")
    return [name for name in names if name in policy.enabled_rules]


def _is_within(value: int | None, envelope: tuple[int, int]) -> bool:
    return value is None or envelope[0] <= value <= envelope[1]


def _are_distinct_members(policy: Policy, nodes: tuple[int, ...] | None, max_length: int) -> bool:
    return not nodes or (
        len(set(nodes)) == len(nodes) <= max_length
        and min(nodes) >= 0
        and max(nodes) < policy.node_count
    )
