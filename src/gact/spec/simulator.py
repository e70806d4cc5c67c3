"""The `[simulator]` table."""

from typing import Annotated

from msgspec import Meta, Struct

WITHDRAWN_DRAW = -1  # the `advisor_draw` of a fork whose advisor gives no further hint


class ForksSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The forks of one episode, in one stratum of the leader orders."""

    start_s: Annotated[int, Meta(ge=0)] = 0  # of the episode's window
    has_faulty_leader: bool = False
    count: Annotated[int, Meta(ge=1, le=10_000)] = 1
    first_index: Annotated[int, Meta(ge=0)] = 0  # the draws before it are omitted
    # 0: the run's own advisor. Above 0: a new one, with the seed that it has in that replicate.
    advisor_draw: Annotated[int, Meta(ge=WITHDRAWN_DRAW, le=1_000_000)] = 0
    is_undelayed: bool = False  # it meets the faults at their scheduled times, as its run does


class SimulatorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    memoize: bool = True  # false: no node shares a computed result; the trace is the same
    # None: those that an experiment's first pair screens. A replicate has none.
    forks: Annotated[tuple[ForksSpec, ...], Meta(max_length=100_000)] | None = None
