"""The table of the values that a hint can advise. It has no logic of the guard or of a checker.

A row adds the field to hints, parameters, scripted phases and operator's rules, its envelope to the
`[guard]` table, and its columns to the trace. The checkers, the masks and the search's space follow
too. The field has an effect once consensus reads it from `Parameters`. Append a new row, because
the order is that of the stored trace.
"""

from msgspec import Struct

from gact.core.config import NO_NODE


class NumberField(Struct, frozen=True, kw_only=True):
    """An integer, which replaces the parameter of the same name."""

    name: str
    rule: str  # it rejects a value outside the envelope
    envelope_key: str  # of the `[guard]` table
    envelope: tuple[int, int]  # the key's default
    baseline: int  # the envelope's value nearest to it, unless the guard computes another
    unit: str
    noun: str
    comparatives: tuple[str, str] = ("smaller", "larger")
    min_unguarded_value: int = 0  # consensus cannot represent a lower one
    is_per_node: bool = False  # its values are local integers; see `gact.core.local_parameters`

    def __post_init__(self) -> None:
        if not 1 <= self.envelope[0] <= self.baseline <= self.envelope[1]:
            raise ValueError(
                f"{self.name}: envelope = {self.envelope}; expected positive bounds that contain "
                f"baseline = {self.baseline}"
            )

    @property
    def parameter(self) -> str:
        return self.name

    @property
    def baseline_name(self) -> str:
        return f"baseline_{self.name}"


class NodeListField(Struct, frozen=True, kw_only=True):
    """Distinct members in order of preference. The envelope is the list's maximum length."""

    name: str
    rule: str
    envelope_key: str
    envelope: int
    parameter: str  # it has the list, or the node that the guard selects from it
    baseline: int | tuple[()] = ()
    noun: str
    is_per_node: bool = False


AnyHintField = NumberField | NodeListField

TIMEOUT = NumberField(
    name="timeout_ms",
    rule="timeout-envelope",
    envelope_key="timeout_envelope_ms",
    envelope=(500, 6000),
    baseline=2000,
    unit="milliseconds",
    noun="timeout",
    comparatives=("shorter", "longer"),
    min_unguarded_value=1,
    is_per_node=True,
)
BATCH_LIMIT = NumberField(
    name="batch_limit",
    rule="batch-envelope",
    envelope_key="batch_limit_envelope",
    envelope=(1000, 65536),
    baseline=50_000,
    unit="commands",
    noun="batch limit",
    is_per_node=True,
)
LEADER_ORDER = NodeListField(
    name="leader_order",
    rule="leader-order-envelope",
    envelope_key="max_leader_order_length",
    envelope=64,
    parameter="nominee",
    baseline=NO_NODE,
    noun="leader",
)
PEERS = NodeListField(
    name="peers",
    rule="peers-envelope",
    envelope_key="max_peer_count",
    envelope=64,
    parameter="peers",
    noun="peer",
    is_per_node=True,
)
HINT_FIELDS: tuple[AnyHintField, ...] = (TIMEOUT, BATCH_LIMIT, LEADER_ORDER, PEERS)

HINT_FIELD_NAMES = tuple(field.name for field in HINT_FIELDS)
NUMBER_FIELDS = tuple(field for field in HINT_FIELDS if isinstance(field, NumberField))
NODE_LIST_FIELDS = tuple(field for field in HINT_FIELDS if isinstance(field, NodeListField))
