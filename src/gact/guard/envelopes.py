"""The operator's envelope of each hint field."""

from functools import reduce

from msgspec import Struct

from gact.core.hint import Hint
from gact.core.hint_fields import HINT_FIELDS, NumberField
from gact.core.local import flag_less, flag_member, get_maximum, get_minimum
from gact.core.local_parameters import LocalPeers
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
            return not self._flag_outside(value, value)
        if isinstance(value, LocalPeers):
            return not self._flag_local_peers(value)
        return not value or (
            (self.max_length is None or len(set(value)) == len(value) <= self.max_length)
            and min(value) >= self.minimum
            and max(value) <= self.maximum
        )

    def _flag_outside(self, lowest: int, highest: int) -> int:
        return flag_less(lowest, self.minimum) + flag_less(self.maximum, highest)

    def _flag_local_peers(self, peers: LocalPeers) -> int:
        """Return 0 if they are admitted. `set`, `min` and `max` would tell nodes apart."""
        flags = self._flag_outside(reduce(get_minimum, peers), reduce(get_maximum, peers))
        if self.max_length is None:
            return flags
        repeats = [flag_member(peers[index], peers[:index]) for index in range(1, len(peers))]
        return sum(repeats, flags + (len(peers) > self.max_length))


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
