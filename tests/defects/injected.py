"""Defects that exist only in tests. Each function patches one into the shipped code."""

import json
from itertools import count

import numpy as np
from msgspec.structs import replace

from gact.consensus import safety_rules, voting
from gact.consensus.restart import abstention as restart
from gact.core.config import ClusterConfig
from gact.core.effects import Persist
from gact.guard import budgets, control, decision, waits
from gact.guard.mode import STREAK_COUNT
from gact.guard.policy import build_policy
from gact.node.step import CorrectLogic
from gact.replication import block_tree, blocks
from gact.replication.mempool.requests import Mempool
from gact.replication.schedule import LeaderSchedule
from gact.state import request_row
from gact.state.requests import NO_REQUESTS
from gact.state.value_sources import ValueSource


def use_quorum_of_2f_plus_1(patch):
    patch.setattr(ClusterConfig, "quorum", property(lambda config: 2 * config.f + 1))


def vote_before_fsync(patch):
    patch.setattr(voting, "Persist", lambda record, sync: Persist(record, False))


def commit_on_one_chain(patch):
    def certify_block(protocol, validator, tree, block, qc):
        if block.round <= tree.tip.round:
            return tree, ()
        tree = replace(tree, tip=block, tip_qc=qc)
        return block_tree.commit_block(validator, tree, block, tree.commit_proof)

    patch.setattr(block_tree, "certify_block", certify_block)


def skip_lock_check(patch):
    patch.setattr(safety_rules, "_check_lock", lambda *arguments: None)


def abandon_one_round_only(patch):
    original = safety_rules.sign_timeout

    def sign_timeout(state, signer, cluster_id, entry):
        next_state, timeout, _ = original(state, signer, cluster_id, entry)
        next_state = replace(next_state, voted_round=max(state.voted_round, entry.round))
        return next_state, timeout, next_state.build_record(entry.certificates)

    patch.setattr(safety_rules, "sign_timeout", sign_timeout)


def vote_at_once_after_restart(patch):
    patch.setattr(restart, "begin_query", lambda *arguments, **keywords: None)


def execute_a_request_twice(patch):
    original = Mempool.select_batch

    def select_batch(*arguments):
        requests, is_full = original(*arguments)
        indexes = np.arange(len(requests))
        return requests.select_rows(np.append(indexes[:1], indexes)), is_full

    patch.setattr(Mempool, "select_batch", select_batch)
    patch.setattr(blocks.BlockValidator, "_extends_sessions", lambda *arguments: True)


def accept_forged_commands(patch):
    patch.setattr(blocks.BlockValidator, "_extends_sessions", lambda *arguments: True)


def return_wrong_read_results(patch):
    original = ValueSource.copy_values
    patch.setattr(ValueSource, "copy_values", lambda *arguments: original(*arguments)[::-1])


def enforce_other_policy(**changes):
    def inject_defect(patch):
        patch.setattr(
            "gact.faults.byzantine.build.build_policy",
            lambda spec, config: build_policy(replace(spec, **changes), config),
        )

    return inject_defect


def apply_hint_without_a_record(patch):
    original = CorrectLogic.evaluate_guard

    def evaluate_guard(logic, state, observation, environment, effects):
        result = original(logic, state, observation, environment, effects)
        if observation.round == 30:
            effects.pop()
        return result

    patch.setattr(CorrectLogic, "evaluate_guard", evaluate_guard)


def change_parameters(change, is_traced=False):
    """`change` maps a decision to the parameters that consensus receives."""

    def inject_defect(patch):
        original = CorrectLogic.evaluate_guard

        def evaluate_guard(logic, state, observation, environment, effects):
            state, _ = original(logic, state, observation, environment, effects)
            parameters = change(effects[-1])
            if is_traced:
                effects[-1] = replace(effects[-1], parameters=parameters)
            return state, parameters

        patch.setattr(CorrectLogic, "evaluate_guard", evaluate_guard)

    return inject_defect


def apply_field_of_any_hint(name, is_traced=False):
    def change(decision):
        hint_decisions = decision.outcome.hint_decisions
        values = {name: json.loads(hint_decisions[-1].raw)[name]} if hint_decisions else {}
        if "peers" in values:
            values["peers"] = tuple(values["peers"])
        return replace(decision.parameters, **values)

    return change_parameters(change, is_traced)


def apply_value(is_traced=False, **values):
    return change_parameters(lambda decision: replace(decision.parameters, **values), is_traced)


def change_arguments(owner, name, change):
    """`change` maps the positional arguments of `owner.name` to those that it receives."""

    def inject_defect(patch):
        original = getattr(owner, name)
        patch.setattr(owner, name, lambda *arguments: original(*change(*arguments)))

    return inject_defect


ignore_window = change_arguments(
    Mempool, "select_batch", lambda *arguments: (*arguments[:4], 1 << 40, *arguments[5:])
)
forgive_debt = change_arguments(
    budgets,
    "advance_balances",
    lambda policy, balances, *rest: (policy, tuple(max(item, 0) for item in balances), *rest),
)
lose_debt_at_restart = change_arguments(budgets, "restore_balances", lambda policy, _: (policy, ()))
count_any_success_toward_the_streak = change_arguments(
    control, "advance_mode", lambda *arguments: (*arguments[:3], True, *arguments[4:])
)
count_any_evaluation_toward_the_streak = change_arguments(
    control,
    "advance_mode",
    lambda limits, state, is_success, _, alarm, environment: (
        limits,
        state,
        is_success or environment[STREAK_COUNT] > 0,
        True,
        alarm,
        environment,
    ),
)


def ignore_balance(name):
    return change_arguments(
        decision,
        "Allowance",
        lambda balances_us, *rest: (balances_us._replace(**{name: 4_000_000}), *rest),
    )


def ignore_waits(patch):
    patch.setattr(waits, "measure_excess_wait", lambda *arguments: 0)


def ignore_due_commits(patch):
    original = control.build_usage

    def build_usage(*arguments):
        return replace(original(*arguments), is_advised_commit_due=False)

    patch.setattr(control, "build_usage", build_usage)


def count_no_waits(patch):
    original = blocks.summarize_payload

    def summarize_payload(*arguments):
        summary = original(*arguments)
        return replace(summary, wait_counts=summary.wait_counts[:1])

    patch.setattr(blocks, "summarize_payload", summarize_payload)


def reserve_no_view(patch):
    patch.setattr("gact.guard.limits.is_reserved_view", lambda view: False)
    patch.setattr(LeaderSchedule, "may_nominate", lambda *arguments: arguments[-1] >= 0)


def send_before_fsync(module):
    def inject_defect(patch):
        patch.setattr(f"{module}.Persist", lambda record, sync: Persist(record, False))

    return inject_defect


def use_quorum_of_one_less(patch):
    quorum = property(lambda config: (config.node_count + config.f) // 2)
    patch.setattr(ClusterConfig, "quorum", quorum)


def send_each_timeout_once(patch):
    original = LeaderSchedule.list_collectors
    patch.setattr(
        LeaderSchedule,
        "list_collectors",
        lambda schedule, view, attempt: () if attempt else original(schedule, view, 0),
    )


def depend_on_process_state(patch):
    original, call_counter = Mempool.select_batch, count()
    patch.setattr(
        Mempool,
        "select_batch",
        lambda *arguments: (
            (NO_REQUESTS, False) if next(call_counter) == 5 else original(*arguments)
        ),
    )


def starve_first_session(patch):
    """Every batch claims to be full, and leaves out session 0."""
    original = Mempool.select_batch

    def select_batch(*arguments):
        requests, _ = original(*arguments)
        sessions = requests.rows[:, request_row.SESSION]
        return requests.select_rows(sessions.nonzero()[0]), True

    patch.setattr(Mempool, "select_batch", select_batch)
