"""The parameters in force, divided between a node's registers and one variable.

None is in the state, so that nodes which differ only in them share their steps. The timeout, the
batch limit, the window and per-node peers are local integers.
"""

from collections.abc import Sequence

from msgspec import Struct

from gact.core.config import NO_NODE
from gact.core.environment import Environment, Register, Variable
from gact.core.local import flag_less, get_maximum, get_minimum, select_value
from gact.core.parameters import UNLIMITED_BYTES, Parameters
from gact.core.structs import add_hint_attributes, list_trace_attributes

MAX_LOCAL_PEER_COUNT = 32

TIMEOUT_MS = Register("timeout_ms")
_BINDING_TIMEOUT_US = Register("binding_timeout_us", 1_000)
_SIGNAL_TIMEOUT_US = Register("signal_timeout_us", 1_000)
BATCH_LIMIT = Register("batch_limit")
WINDOW_BYTES = Register("window_bytes", UNLIMITED_BYTES)
_NUMBERS = TIMEOUT_MS, _BINDING_TIMEOUT_US, _SIGNAL_TIMEOUT_US, BATCH_LIMIT, WINDOW_BYTES
_PEERS = tuple(Register(f"peer_{index}") for index in range(MAX_LOCAL_PEER_COUNT))
_REGISTERS = _NUMBERS + _PEERS


class LocalPeers(tuple[int, ...]):
    """At most MAX_LOCAL_PEER_COUNT peers that are local integers."""

    __slots__ = ()


@add_hint_attributes(lambda field: [] if field.is_per_node else list_trace_attributes(field)[:1])
class SharedParameters(Struct, frozen=True, gc=False):
    """The rest of `Parameters`."""

    nominee: int = NO_NODE
    shared_peers: tuple[int, ...] = ()
    local_peer_count: int = 0  # if positive, the peers are in registers


SHARED_PARAMETERS = Variable("shared_parameters", SharedParameters())
_COPIED_NAMES = [
    name for name in SharedParameters.__struct_fields__ if name in Parameters.__struct_fields__
]


def split_parameters(parameters: Parameters) -> tuple[SharedParameters, list[int]]:
    """Return the value for SHARED_PARAMETERS, and the values for `store_local_values`."""
    fields = {name: getattr(parameters, name) for name in _COPIED_NAMES}
    timeout_ms = parameters.timeout_ms
    values = [
        timeout_ms,
        _convert_timeout(_select_timeout(parameters.binding_timeout_ms, timeout_ms)),
        _convert_timeout(
            get_minimum(timeout_ms, _select_timeout(parameters.signal_timeout_ms, timeout_ms))
        ),
        parameters.batch_limit,
        parameters.window_bytes,
    ]
    if isinstance(peers := parameters.peers, LocalPeers):
        return SharedParameters(local_peer_count=len(peers), **fields), [*values, *peers]
    return SharedParameters(shared_peers=peers, **fields), values


def _select_timeout(timeout_ms: int, default_ms: int) -> int:
    return select_value(flag_less(0, timeout_ms), timeout_ms, default_ms)


def _convert_timeout(timeout_ms: int) -> int:
    return get_maximum(timeout_ms, 1) * 1_000


def store_local_values(values: Sequence[int], environment: Environment) -> None:
    for register, value in zip(_REGISTERS, values, strict=False):
        environment[register] = value


def copy_parameters(source: Environment, target: Environment) -> None:
    parameters = source.load_variable(SHARED_PARAMETERS)
    target.store_variable(SHARED_PARAMETERS, parameters)
    for register in _REGISTERS[: len(_NUMBERS) + parameters.local_peer_count]:
        target[register] = source[register]


def load_nominee(environment: Environment) -> int:
    return environment.load_variable(SHARED_PARAMETERS).nominee


def load_peers(environment: Environment) -> tuple[int, ...]:
    """Return the advised peers. They are `LocalPeers` if they may be local integers."""
    parameters = environment.load_variable(SHARED_PARAMETERS)
    if count := parameters.local_peer_count:
        return LocalPeers([environment[register] for register in _PEERS[:count]])
    return parameters.shared_peers


def get_binding_timeout_us(environment: Environment) -> int:
    """Return how long the leader may be silent before the node gives up the view."""
    return environment[_BINDING_TIMEOUT_US]


def get_signal_timeout_us(environment: Environment) -> int:
    """Return when the node signals, provided that this is before the binding timeout."""
    return environment[_SIGNAL_TIMEOUT_US]
