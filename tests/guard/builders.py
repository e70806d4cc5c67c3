"""A guard that is driven round by round, without consensus."""

import msgspec
from msgspec.structs import asdict, replace

from gact.core.config import ClusterConfig
from gact.core.facts import Facts
from gact.core.parameters import NO_DELAY, PEER_DELAY_COUNT, NodeObservation
from gact.crypto.tokens import TokenScheme
from gact.guard.accounting import load_balances
from gact.guard.budgets import Balances
from gact.guard.control import ControlState
from gact.guard.decision import evaluate_advice, start_guard
from gact.guard.hints import decode_hint
from gact.guard.intervals import METER
from gact.guard.limits import Allowance
from gact.guard.policy import build_policy
from gact.node.node import NodeEnvironment
from gact.node.step import CorrectLogic
from gact.replication.shared import SharedWork
from gact.spec.guard import GuardSpec
from gact.spec.schema import convert_table

CONFIG = ClusterConfig(
    cluster_id=b"test", seed=1, node_count=7, f=2, session_count=1, max_block_bytes=8 << 20
)
OBSERVATION = NodeObservation(
    node=0,
    time_us=0,
    trigger="qc",
    round=1,
    leader=1,
    is_leader_advised=False,
    previous_leader=1,
    was_previous_leader_advised=False,
    was_previous_leader_seen=True,
    previous_round_us=400_000,
    failed_view_count=0,
    is_caught_up=True,
    committed_height=0,
    committed_command_count=0,
    block_command_count=8000,
    block_bytes=512_000,
    is_block_full=False,
    backlog_count=0,
    oldest_pending_age_us=0,
    recent_leaders=(1,),
    voters=b"\x7f",
    leader_outcome=None,
    peer_delays=(NO_DELAY,) * PEER_DELAY_COUNT,
    recent_voters=b"\x7f",
)
FACTS = Facts(
    **{name: value for name, value in asdict(OBSERVATION).items() if hasattr(Facts, name)},
    has_committed=False,
    round_sample=None,
    slow_round_ms=0,
    longest_round_ms=400,
)
FACTS = replace(FACTS, round=21)
ALLOWANCE = Allowance(Balances(*[2_000_000] * 5), b"\x7f", lambda node: False)


def assert_identical(actual, expected):
    """Unlike `==`, this tells an integer from an equal float, which the trace would not accept."""
    assert repr(actual) == repr(expected)


def create_policy(session_count=1, **keys):
    return build_policy(
        convert_table(keys, GuardSpec, "guard"), replace(CONFIG, session_count=session_count)
    )


def read_balances(state, item, arguments, environment):
    return state, load_balances(environment), (), ()


class Guard:
    """One node's guard. `debts_ms` are those of its disk, or None in a new cluster."""

    def __init__(self, policy, node, debts_ms=None, config=CONFIG):
        logic = CorrectLogic(SharedWork(config, TokenScheme(1, config.node_count)), policy)
        self.policy, self.state = policy, ControlState()
        self.environment = NodeEnvironment(node, logic, None)
        self.saved_debts_ms = [debts_ms or ()]
        start_guard(policy, debts_ms, self.environment)

    @property
    def mode(self):
        return self.state.mode.mode

    def get_balances_us(self):
        return self.environment.call_routine(METER, read_balances, None, ())[0]

    def deliver_hint(self, arrival_us, hint):
        self.environment.deliver_hint(arrival_us, hint)

    def evaluate(self, observation):
        self.environment.now_us = observation.time_us
        self.state, decision, effects = evaluate_advice(
            self.policy, self.state, observation, self.environment
        )
        self.saved_debts_ms += [effect.counters for effect in effects]
        return decision


class GuardDriver:
    def __init__(self, node=0, debts_ms=None, start_us=0, **keys):
        self.guard = Guard(create_policy(**keys), node, debts_ms)
        self.observation = replace(OBSERVATION, node=node, time_us=start_us)
        self.decision = self.guard.evaluate(replace(self.observation, trigger="start"))

    def send_hint(self, delay_ms=1, **fields):
        self.send_line(
            msgspec.json.encode({"observed_round": self.observation.round, **fields}), delay_ms
        )

    def send_line(self, line, delay_ms=1):
        self.guard.deliver_hint(self.observation.time_us + delay_ms * 1000, decode_hint(line))

    def evaluate(self, trigger="qc", elapsed_ms=400, **fields):
        """`fields` override the observation for this evaluation only."""
        previous = self.observation
        self.observation = replace(
            previous,
            time_us=previous.time_us + elapsed_ms * 1000,
            round=previous.round + (trigger != "timeout"),
            committed_height=previous.committed_height + (trigger == "qc"),
        )
        fields = {"trigger": trigger, "previous_round_us": elapsed_ms * 1000} | fields
        observation = replace(self.observation, **fields)
        self.decision = self.guard.evaluate(observation)
        return self.decision.outcome

    def advise_round(self, **fields):
        self.send_hint(**fields)
        return self.evaluate()

    def enter_advised_mode(self, **fields):
        for _ in range(self.guard.policy.mode_limits.streak_count):
            self.advise_round(**fields)
        assert self.guard.mode == "advised"
        return self
