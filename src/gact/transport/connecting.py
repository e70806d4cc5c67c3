"""Opens a TCP connection over a path whose round trip is unknown."""

import asyncio

from gact.transport.connection import Connection


class _Selector(asyncio.Protocol):
    """Gives the first stream that opens to `connection`, and closes any later one."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if hasattr(self._connection, "stream"):
            transport.close()
        else:
            transport.set_protocol(self._connection)
            self._connection.connection_made(transport)


async def open_stream(
    connection: Connection, address: str, port: int, timeout_s: float, retry_interval_s: float
) -> None:
    """Give `connection` a stream to the numeric `address`, or raise an OSError.

    The first attempt gets all of `timeout_s`, because the round trip may be that long. Beside it,
    one attempt per `retry_interval_s` avoids TCP's backoff, and so finds the end of an outage.
    """
    loop, selector = asyncio.get_running_loop(), _Selector(connection)
    attempts: list[asyncio.Task[object]] = []
    completed: set[asyncio.Task[object]] = set()
    try:
        async with asyncio.timeout(timeout_s):
            while not completed:
                if len(attempts) > 1:
                    _cancel_attempt(attempts.pop())
                coroutine = loop.create_connection(lambda: selector, address, port)
                attempts.append(loop.create_task(coroutine))
                completed, _ = await asyncio.wait(
                    attempts, timeout=retry_interval_s, return_when=asyncio.FIRST_COMPLETED
                )
        completed.pop().result()
    finally:
        for attempt in attempts:
            _cancel_attempt(attempt)


def _cancel_attempt(attempt: asyncio.Task[object]) -> None:
    if not attempt.cancel() and not attempt.cancelled():
        attempt.exception()  # otherwise asyncio logs it
