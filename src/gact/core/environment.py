"""All that differs between nodes in equal states: the id, the clock, counters, hints and keys.

A node is a function `step(state, input, environment) -> (state, effects)`. Its state is immutable
and holds no clock reading and no own id, so that nodes which have seen the same messages have
equal states. The runtime holds the rest in named registers, variables, tables and slots.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from gact.core.effects import Effect
from gact.core.hint import ExcessHints

NEVER = 1 << 62
"""The deadline of a timer that is not armed."""

LONG_AGO = -(1 << 50)

_ValueT = TypeVar("_ValueT")


@dataclass(frozen=True, eq=False, slots=True)
class Register:
    """A per-node integer, such as a stopwatch's start or a balance. A restart resets it."""

    name: str
    initial: int = 0


@dataclass(frozen=True, eq=False, slots=True)
class Timer(Register):
    """A deadline. The node gets a `TimerExpiry` when its earliest one has passed."""

    initial: int = NEVER


@dataclass(frozen=True, eq=False, slots=True)
class Table:
    """A per-node array of integers, all 0 at a start. With `size` 0, it has one per node."""

    name: str
    size: int = 0


@dataclass(frozen=True, eq=False, slots=True)
class MessageTable(Table):
    """A per-node array of received messages."""

    select_retained: Callable[[Any], Any] = lambda message: message
    """Returns the part that is needed: the share and its signature, in a table of shares."""


@dataclass(frozen=True, eq=False)
class Slot(Generic[_ValueT]):
    """A per-node immutable value that few nodes have, such as a mempool with its exact times.

    Any access makes the step specific to the node, so a register tells whether the slot is in use.
    """

    name: str
    initial: _ValueT


@dataclass(frozen=True, eq=False)
class Variable(Generic[_ValueT]):
    """A per-node immutable, hashable value that many nodes share and few steps read.

    Reading it is a query. So unlike a field of the state, it tells nodes apart only in those steps.
    """

    name: str
    initial: _ValueT


@dataclass(frozen=True, eq=False, slots=True)
class Routine:
    """A part of a node with its own state, registers and tables. See `Environment.call_routine`.

    Nodes share a call if their routines' states are equal, whatever the rest of their states, and
    in any round. So the classes of equal nodes add up instead of multiplying.
    """

    name: str
    initial: Hashable = None
    has_mailbox: bool = True  # otherwise `take_hints` returns nothing


RoutineResult = tuple[Any, Any, Sequence[int], Sequence[Effect]]
"""The routine's next state, a plain hashable value, local integers, and effects."""

RoutineFunction = Callable[[Any, Any, Sequence[int], "Environment"], RoutineResult]
"""It takes the routine's state, a plain hashable item, local integers, and its environment."""


class Signer(Protocol):
    """The private keys of one address. Signatures are deterministic."""

    def sign(self, message: bytes, /) -> bytes:
        """Return an individual signature (Ed25519)."""

    def sign_share(self, message: bytes, /) -> bytes:
        """Return a share of an aggregate signature (BLS). Only nodes have this key."""


class Environment(ABC):
    """One node's view of its runtime during one step. `environment[register]` reads and writes.

    Each integer that it returns is *local*: see `gact.core.local`. A local integer may be stored in
    a register or a table, and be a destination. It must not enter the state or a message.
    Storing a value outside 64 bits raises OverflowError, and an index outside a table IndexError.
    """

    __iter__ = None  # otherwise `in` and `for` would call `__getitem__` with 0, 1 and so on

    node_id: int
    now_us: int  # on the node's own monotonic clock
    sender: int  # of the input, if that is a peer's message; the runtime has authenticated it
    deadline_us: int  # the earliest timer before this step
    # Signs a share and its attribution. The result is valid only in this node's own messages.
    share_signer: Signer

    @abstractmethod
    def __getitem__(self, register: Register) -> int: ...

    @abstractmethod
    def __setitem__(self, register: Register, value: int) -> None: ...

    @abstractmethod
    def call_routine(
        self,
        routine: Routine,
        function: RoutineFunction,
        item: Hashable,
        arguments: Sequence[int],
        output: Variable[Any] | None = None,
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        """Keep the state that `function` returns, and return the rest of its result.

        `function` must equal that of other calls, as a bound method does and a closure does not.
        It has no timers. Its effects may only be records and `SaveCounters`, or none if another
        routine calls it. The caller passes them on without inspection.

        With `output`, the plain value is stored there without a query, and None is returned for it.
        """

    @abstractmethod
    def load_variable(self, variable: Variable[_ValueT]) -> _ValueT: ...

    @abstractmethod
    def store_variable(self, variable: Variable[_ValueT], value: _ValueT) -> None: ...

    @abstractmethod
    def get_signer(self) -> Signer:
        """Return the signer for anything other than shares."""

    @abstractmethod
    def load_slot(self, slot: Slot[_ValueT]) -> _ValueT: ...

    @abstractmethod
    def store_slot(self, slot: Slot[_ValueT], value: _ValueT) -> None: ...

    @abstractmethod
    def load_value(self, table: Table, index: int) -> int: ...

    @abstractmethod
    def store_value(self, table: Table, index: int, value: int) -> None: ...

    @abstractmethod
    def clear_table(self, table: Table) -> None: ...

    @abstractmethod
    def read_table(self, table: Table) -> NDArray[np.int64]:
        """Return a copy with exact values."""

    @abstractmethod
    def retain_message(self, table: MessageTable, index: int) -> None:
        """Store this step's input."""

    @abstractmethod
    def read_share(self, table: MessageTable, index: int) -> tuple[bytes, bytes]:
        """Return a retained message's share and that share's individual signature."""

    @abstractmethod
    def aggregate_shares(self, table: MessageTable, indexes: NDArray[np.int64]) -> bytes:
        """Combine the unverified shares of retained messages."""

    @abstractmethod
    def take_hints(self) -> tuple[tuple[Any, ...], tuple[int, ...], ExcessHints]:
        """Remove and return the arrived hints, their arrival times, and the excess."""
