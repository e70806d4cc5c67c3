"""The format of a hint."""

from typing import TYPE_CHECKING, Annotated

from msgspec import Meta, Struct

from gact.core.hint_fields import AnyHintField, NumberField
from gact.core.structs import Attribute, add_hint_attributes

_Integer = Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]


def _list_attributes(field: AnyHintField) -> list[Attribute]:
    value_type = _Integer if isinstance(field, NumberField) else tuple[_Integer, ...]
    return [(field.name, value_type | None, None)]


class _HostKeys(Struct, frozen=True, kw_only=True):
    """Only the advisor's host sets these. They are encoded last."""

    # From the first report of `observed_round` to the advisor's call.
    call_delay_ms: Annotated[int, Meta(ge=0, le=2**31 - 1)] = 0
    # From the advisor's observation to the delivery, if above a round interval or the deadline.
    call_age_ms: _Integer = 0


@add_hint_attributes(_list_attributes)
class Hint(_HostKeys, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It also has each field of the table, which is None if the advisor has omitted it."""

    observed_round: _Integer
    nodes: str | _Integer | tuple[_Integer, ...] = "all"
    if TYPE_CHECKING:
        timeout_ms: int | None = None
        batch_limit: int | None = None
        peers: tuple[int, ...] | None = None


class ExcessHints(Struct, frozen=True, gc=False):
    """The lines of an evaluation that the rule "rate" rejects without decoding them."""

    count: int = 0
    packs: tuple[bytes, ...] = ()  # the compressed text of some or all of them
