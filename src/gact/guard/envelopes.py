"""The operator's envelope of each hint field."""

from msgspec import Struct

from gact.core.hint import Hint
from gact.core.hint_fields import HINT_FIELDS, NumberField
from gact.spec.guard import GuardSpec

_MAX_UNGUARDED_VALUE = 2**31 - 1


class Envelope(Struct, frozen=True):
    name: str  # of the hint field
    rule: str
    minimum: int  # of the number, or of each node id
    maximum: int
    max_length: int | None = None  # of a list of distinct nodes; None admits any list

    def admits_value(self, value: int | tuple[int, ...]) -> bool:
        if not isinstance(value, tuple):
            return self.minimum <= value <= self.maximum
        return not value or (
            (self.max_length is None or len(set(value)) == len(value) <= self.max_length)
            and min(value) >= self.minimum
            and max(value) <= self.maximum
        )


def build_envelopes(spec: GuardSpec, node_count: int) -> tuple[Envelope, ...]:
    """At the level "off", a value is malformed if consensus cannot represent it."""
    envelopes = []
    for field in HINT_FIELDS:
        name, bounds = field.name, getattr(spec, field.envelope_key)
        if spec.level == "off":
            minimum = field.min_unguarded_value if isinstance(field, NumberField) else 0
            envelopes.append(Envelope(name, "malformed", minimum, _MAX_UNGUARDED_VALUE))
        elif isinstance(field, NumberField):
            envelopes.append(Envelope(name, field.rule, *bounds))
        else:
            envelopes.append(Envelope(name, field.rule, 0, node_count - 1, bounds))
    return tuple(envelopes)


def match_envelopes(envelopes: tuple[Envelope, ...], hint: Hint) -> list[str]:
    """Return the rule of each envelope that `hint` violates."""
    return [
        envelope.rule
        for envelope in envelopes
        if (value := getattr(hint, envelope.name)) is not None and not envelope.admits_value(value)
    ]
