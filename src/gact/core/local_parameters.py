"""The parameters in force, divided between a node's state and its registers.

Each node may have its own timeout, batch limit and peers. They are local integers, so that nodes
which differ only in them still have equal states.
"""

from collections.abc import Sequence

from msgspec import Struct

from gact.core.config import NO_NODE
from gact.core.environment import Environment, Register
from gact.core.local import flag_less, get_maximum, select_value
from gact.core.parameters import UNLIMITED_BYTES, Parameters
from gact.core.structs import add_hint_attributes, list_trace_attributes

MAX_LOCAL_PEER_COUNT = 32

TIMEOUT_MS = Register("timeout_ms")
BINDING_TIMEOUT_MS = Register("binding_timeout_ms")
BATCH_LIMIT = Register("batch_limit")
_NUMBERS = TIMEOUT_MS, BINDING_TIMEOUT_MS, BATCH_LIMIT  # named as in `Parameters`
_PEERS = tuple(Register(f"peer_{index}") for index in range(MAX_LOCAL_PEER_COUNT))
_REGISTERS = _NUMBERS + _PEERS


class LocalPeers(tuple[int, ...]):
    """At most MAX_LOCAL_PEER_COUNT peers that are local integers."""

    __slots__ = ()


@add_hint_attributes(lambda field: [] if field.is_per_node else list_trace_attributes(field)[:1])
class SharedParameters(Struct, frozen=True, gc=False):
    """The rest of `Parameters`."""

    nominee: int = NO_NODE
    window_bytes: int = UNLIMITED_BYTES
    shared_peers: tuple[int, ...] = ()
    local_peer_count: int = 0  # if positive, the peers are in registers


_COPIED_NAMES = [
    name for name in SharedParameters.__struct_fields__ if name in Parameters.__struct_fields__
]


def split_parameters(parameters: Parameters) -> tuple[SharedParameters, list[int]]:
    """Return the part for the state, and the values for `store_local_values`."""
    fields = {name: getattr(parameters, name) for name in _COPIED_NAMES}
    values = [getattr(parameters, register.name) for register in _NUMBERS]
    if isinstance(peers := parameters.peers, LocalPeers):
        return SharedParameters(local_peer_count=len(peers), **fields), [*values, *peers]
    return SharedParameters(shared_peers=peers, **fields), values


def store_local_values(values: Sequence[int], environment: Environment) -> None:
    for register, value in zip(_REGISTERS, values, strict=False):
        environment[register] = value


def load_local_values(parameters: SharedParameters, environment: Environment) -> list[int]:
    registers = _REGISTERS[: len(_NUMBERS) + parameters.local_peer_count]
    return [environment[register] for register in registers]


def load_peers(parameters: SharedParameters, environment: Environment) -> tuple[int, ...]:
    """Return the advised peers, which may be local integers."""
    registers = _PEERS[: parameters.local_peer_count]
    return parameters.shared_peers or tuple([environment[register] for register in registers])


def get_binding_timeout_us(environment: Environment) -> int:
    """Return how long the leader may be silent before the node gives up the view."""
    binding_ms = environment[BINDING_TIMEOUT_MS]
    timeout_ms = select_value(flag_less(0, binding_ms), binding_ms, environment[TIMEOUT_MS])
    return get_maximum(timeout_ms, 1) * 1_000
