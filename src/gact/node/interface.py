"""What a runtime sees of a node."""

from typing import Protocol

from msgspec import Struct

from gact.core.effects import Effect
from gact.guard.hints import ReceivedHint
from gact.replication.messages.unions import Message
from gact.replication.records import RecoveredState


class NodeStatus(Struct, frozen=True):
    round: int
    leader: int
    committed_height: int
    mode: str
    is_caught_up: bool


class NodeInterface(Protocol):
    """An event and the node's own monotonic time go in; effects and `deadline_us` come out."""

    deadline_us: int

    def start(self, now_us: int, recovered: RecoveredState, nonce: bytes | None) -> list[Effect]:
        """`nonce` is fresh for each restart, and None only when the cluster was just created."""

    def handle_message(self, now_us: int, sender: int, message: Message) -> list[Effect]:
        """The runtime has authenticated `sender`."""

    def handle_timer(self, now_us: int) -> list[Effect]:
        """Due when `now_us` reaches `deadline_us`. An early call does nothing."""

    def deliver_hint(self, arrival_us: int, hint: ReceivedHint) -> None:
        """Put a hint in the guard's mailbox."""

    def get_status(self) -> NodeStatus: ...
