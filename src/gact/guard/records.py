"""What one guard evaluation leaves in the decision trace."""

from typing import Literal

from msgspec import Struct

from gact.core.effects import Effect
from gact.core.parameters import NodeObservation, Parameters

Mode = Literal["advised", "baseline"]
HintStatus = Literal["applied", "rejected", "shadow_accepted", "superseded"]
TracedBalances = tuple[tuple[str, int], ...]
"""By use: all at a start, and later those that were charged. The others have only been refilled."""


class HintDecision(Struct, frozen=True, array_like=True, gc=False):
    """The last accepted hint of an evaluation supersedes the earlier ones as a whole."""

    raw: bytes
    verdict: HintStatus
    rules: tuple[str, ...]  # sorted; empty unless rejected


class Outcome(Struct, frozen=True, array_like=True, gc=False):
    """The time-independent part of a decision. Only its parameters hold local integers."""

    hint_decisions: tuple[HintDecision, ...]  # in order of arrival; empty if advice is missing
    excess_count: int  # lines that were rejected without being decoded
    is_success: bool
    mode: Mode
    mode_reason: str  # the cause of the latest mode switch, or "start"
    parameters: Parameters
    baseline: Parameters  # it never has a nominee or peers
    limits: tuple[str, ...]  # why an accepted value is not in force
    min_batch_limit: int
    silent_nodes: tuple[int, ...] = ()  # the nominees that the limit "silent-nominee" withheld
    excess_packs: tuple[bytes, ...] = ()  # the packed text of excess lines


class Decision(Effect, frozen=True, array_like=True):
    observation: NodeObservation
    arrivals_us: tuple[int, ...]  # per entry of outcome.hint_decisions
    outcome: Outcome
    parameters: Parameters  # outcome.parameters
    min_timeout_ms: int  # it follows from the node's round times, so it is not in `outcome`
    balances_us: TracedBalances = ()
    # Per entry of outcome.hint_decisions, a template's pairs of a slot and its word.
    hint_words: tuple[tuple[tuple[int, int], ...], ...] = ()
    per_node_names: tuple[str, ...] = ()  # the numbers in force that may be local integers
