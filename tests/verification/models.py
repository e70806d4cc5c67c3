"""The finite sets of schedules that the search enumerates. See docs/internals/assurance.md."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import combinations, product

from tests.verification.cluster import (
    INSTANCES,
    NODE_COUNT,
    SECOND_TWIN,
    Phase,
    Setup,
    get_byzantine_node,
    get_fixtures,
)

ROUND_MS = 400
VIEW_CHANGE_MS = 3600
"""Long enough for a round, a baseline timeout, and a commit in the next view."""

FIRST_QC_MS = 2000
"""Long enough for a baseline timeout and one QC of the next view, but not for its next proposal."""

PARTITIONS = [*combinations(INSTANCES, 1), *combinations(INSTANCES, 2)]
"""Every division of the five instances into two groups, by its smaller group."""


@dataclass(frozen=True)
class Model:
    """A schedule is a number of fault-free rounds, then phases from the setup's alphabet."""

    list_phases: Callable[[Setup], list[Phase]]
    stale_qc_round: int | None = None
    offsets_ms: tuple[int, ...] = (0,)  # of the first phase within its round

    def list_roots(self, byzantine_views, protocol):
        return [
            (
                Setup(byzantine_view, self.stale_qc_round, protocol),
                round_count * ROUND_MS + offset_ms,
            )
            for byzantine_view, round_count, offset_ms in product(
                byzantine_views, range(4), self.offsets_ms
            )
        ]


def assign_parameter(instances, field, value):
    return tuple((instance, field, value) for instance in instances)


def list_correct_nodes(setup):
    return [node for node in range(NODE_COUNT) if node != get_byzantine_node(setup)]


def list_partition_phases(setup, is_delaying=False):
    return [
        Phase(duration_ms, isolated, is_delaying)
        for duration_ms, isolated in product((ROUND_MS, VIEW_CHANGE_MS), [(), *PARTITIONS])
    ]


def list_delay_phases(setup):
    return list_partition_phases(setup, is_delaying=True)


def list_parameter_phases(setup):
    correct, byzantine = list_correct_nodes(setup), get_byzantine_node(setup)
    early_groups = [*combinations(correct, 1), *combinations(correct, 2), INSTANCES]
    assignments = [assign_parameter(group, "timeout_ms", 0) for group in early_groups]
    assignments += [assign_parameter(INSTANCES, "nominee", node) for node in range(NODE_COUNT)]
    # Whether the nominee has a majority then depends on which votes form the QC.
    assignments += [
        assign_parameter(INSTANCES, "nominee", node)
        + assign_parameter([node], "nominee", byzantine)
        for node in correct
    ]
    extremes = {"timeout_ms": 6000, "batch_limit": -1, "nominee": 99, "peers": (byzantine, -1, 99)}
    assignments.append(sum((assign_parameter(INSTANCES, *item) for item in extremes.items()), ()))
    return [
        Phase(duration_ms, parameters=parameters)
        for duration_ms, parameters in product((ROUND_MS, VIEW_CHANGE_MS), assignments)
    ]


def list_signal_phases(setup):
    """Shortened timeouts that only signal, while a partition delays the messages."""
    correct, twins = list_correct_nodes(setup), (get_byzantine_node(setup), SECOND_TWIN)
    groups = [*((*pair, *twins) for pair in combinations(correct, 2)), INSTANCES]
    signalling = [
        Phase(
            ROUND_MS,
            isolated,
            True,
            assign_parameter(group, "timeout_ms", 0)
            + assign_parameter(group, "binding_timeout_ms", 2000),
        )
        for group, isolated in product(groups, [(), *combinations(INSTANCES, 1)])
    ]
    return signalling + [Phase(VIEW_CHANGE_MS, group) for group in combinations(INSTANCES, 1)]


def list_withheld_timeout_phases(setup):
    """The second twin receives early timeouts late, after the others have continued the view."""
    correct, first_twin = list_correct_nodes(setup), get_byzantine_node(setup)
    withholding = [
        Phase(round_count * ROUND_MS, (SECOND_TWIN,), True, assign_parameter(pair, "timeout_ms", 0))
        for round_count, pair in product((1, 2, 3), combinations(correct, 2))
    ]
    releasing = [
        Phase(VIEW_CHANGE_MS, isolated, parameters=assign_parameter([SECOND_TWIN], "timeout_ms", 0))
        for isolated in [(), (first_twin,), *product([first_twin], correct)]
    ]
    return withholding + releasing


def list_restart_phases(setup):
    """Only the Byzantine node may lose its disk: such a node counts toward f."""
    correct, twins = list_correct_nodes(setup), (get_byzantine_node(setup), SECOND_TWIN)
    groups = [group for size in (1, 2, 3) for group in combinations(correct, size)]
    restarts = [tuple((node, "intact") for node in group) for group in groups]
    restarts.append(tuple((twin, "empty") for twin in twins))
    return [Phase(VIEW_CHANGE_MS * 2, (node,)) for node in correct] + [
        Phase(duration_ms, restarts=restart)
        for duration_ms, restart in product((ROUND_MS, VIEW_CHANGE_MS), restarts)
    ]


def list_abandoned_tip_phases(setup):
    """Two leaders are cut off with their last QCs, and a restart drops the others' old blocks."""
    first, second = (get_fixtures()[0].get_leader(view) for view in (1, 2))
    restarts = tuple((node, "intact") for node in list_correct_nodes(setup) if node != second)
    return [
        Phase(FIRST_QC_MS, (first,)),
        Phase(VIEW_CHANGE_MS + ROUND_MS, (second,)),
        Phase(ROUND_MS, (second,), restarts=restarts),
    ]


def list_operator_phases(setup, replaced_status="empty"):
    """A host is replaced while the twins forget their votes; two disks are wiped; a recovery."""
    correct, twins = list_correct_nodes(setup), (get_byzantine_node(setup), SECOND_TWIN)
    forgetting = tuple((twin, "forgotten") for twin in twins)
    replacements = [
        Phase(
            2 * VIEW_CHANGE_MS,
            () if isolated == node else (isolated,),
            restarts=((node, replaced_status), *forgetting),
        )
        for node, isolated in product(correct, correct)
    ]
    wipes = [
        Phase(ROUND_MS, restarts=tuple((node, "empty") for node in group))
        for size in (1, 2)
        for group in combinations(correct, size)
    ]
    isolations = [Phase(VIEW_CHANGE_MS, (node,)) for node in correct]
    return [*isolations, *replacements, *wipes, Phase(VIEW_CHANGE_MS, starts_epoch=True)]


def list_mixed_phases(setup):
    return list_partition_phases(setup) + list_parameter_phases(setup) + list_restart_phases(setup)


MODELS = {
    "partitions": Model(list_partition_phases),
    "delays": Model(list_delay_phases),
    # A partition begins after the proposal, the votes, the QC or the finalize votes have arrived.
    "cut-rounds": Model(list_delay_phases, offsets_ms=(15, 25, 35, 45)),
    "stale-leader": Model(list_partition_phases, stale_qc_round=0),
    "withheld-timeouts": Model(list_withheld_timeout_phases, stale_qc_round=1),
    "parameters": Model(list_parameter_phases),
    "signals": Model(list_signal_phases, stale_qc_round=1),
    "restarts": Model(list_restart_phases),
    "abandoned-tips": Model(list_abandoned_tip_phases),
    "operator": Model(list_operator_phases),
    "mixed": Model(list_mixed_phases),
}
STANDING_MODELS = {"operator"}  # a standing cluster runs only Jolteon
