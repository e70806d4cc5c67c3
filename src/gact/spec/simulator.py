"""The `[simulator]` table."""

from typing import Annotated

from msgspec import Meta, Struct


class ForksSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The forks of one episode, in one stratum of the leader orders."""

    start_s: Annotated[int, Meta(ge=0)] = 0  # of the episode's window
    has_faulty_leader: bool = False
    count: Annotated[int, Meta(ge=1, le=10_000)] = 1


class SimulatorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    memoize: bool = True  # false: no node shares a computed result; the trace is the same
    # None: those of an experiment's first pair. The verdict sets them for each replicate pair.
    forks: Annotated[tuple[ForksSpec, ...], Meta(max_length=100_000)] | None = None
