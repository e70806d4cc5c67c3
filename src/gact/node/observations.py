"""Separates an observation's local integers from the part that nodes share."""

from collections.abc import Sequence

from msgspec.structs import replace

from gact.core.environment import Environment
from gact.core.parameters import NodeObservation


def split_observation(observation: NodeObservation) -> tuple[NodeObservation, Sequence[int]]:
    """Return the observation with 0 for each local integer, and those integers."""
    outcome = observation.leader_outcome
    shared = replace(
        observation,
        node=0,
        time_us=0,
        previous_round_us=0,
        backlog_count=0,
        oldest_pending_age_us=0,
        leader_outcome=outcome and replace(outcome, duration_us=0),
        peer_delays=(),
    )
    return shared, (
        observation.previous_round_us,
        observation.backlog_count,
        observation.oldest_pending_age_us,
        outcome.duration_us if outcome else 0,
        *observation.peer_delays,
    )


def join_observation(
    shared: NodeObservation, values: Sequence[int], environment: Environment
) -> NodeObservation:
    round_us, backlog_count, pending_age_us, view_us, *peer_delays = values
    outcome = shared.leader_outcome
    return replace(
        shared,
        node=environment.node_id,
        time_us=environment.now_us,
        previous_round_us=round_us,
        backlog_count=backlog_count,
        oldest_pending_age_us=pending_age_us,
        leader_outcome=outcome and replace(outcome, duration_us=view_us),
        peer_delays=tuple(peer_delays),
    )
