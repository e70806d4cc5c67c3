"""A call that awaits its answer."""

from asyncio import Future

from msgspec import Struct

from gact.core.environment import NEVER
from gact.state.commands import COMMAND_OVERHEAD_BYTES


class PendingCommand(Struct, frozen=True, eq=False):
    key: bytes
    value: bytes | None  # None: a get
    future: Future[bytes | None]
    deadline_us: int = NEVER  # when its call times out

    @property
    def size_bytes(self) -> int:
        return COMMAND_OVERHEAD_BYTES + len(self.key) + len(self.value or b"")

    def set_result(self, result: bytes | None) -> None:
        if not self.future.done():
            self.future.set_result(result)
