"""Resolves host names once for a whole process, so that a slow name server delays no reconnect."""

import asyncio
import ipaddress
import os
import socket
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from functools import cache


class HostAddresses:
    """The last known addresses of one host."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._addresses: list[str] = []
        with suppress(ValueError):
            self._addresses = [str(ipaddress.ip_address(host))]
        self._is_numeric = bool(self._addresses)
        self._failure_times_s: dict[tuple[str, int], float] = {}  # by address and port
        self._lookup: Future[None] = Future()
        self._lookup.set_result(None)

    async def resolve_addresses(self, port: int) -> list[str]:
        """Return the addresses, ending with the one that has failed at `port` most recently.

        The list is empty if no lookup has succeeded yet. Each call refreshes later ones.
        """
        self._start_lookup()
        if not self._addresses:
            await asyncio.wrap_future(self._lookup)
        return sorted(self._addresses, key=lambda item: self._failure_times_s.get((item, port), 0))

    def record_failure(self, address: str, port: int) -> None:
        self._failure_times_s[address, port] = time.monotonic()

    def has_alternative(self, address: str, port: int) -> bool:
        """Return whether another address has never failed at `port`."""
        others = (item for item in self._addresses if item != address)
        return any((item, port) not in self._failure_times_s for item in others)

    def prefer_address(self, address: str) -> None:
        self._addresses = sorted(self._addresses, key=lambda item: item != address)

    def _start_lookup(self) -> None:
        if self._is_numeric or not self._lookup.done():
            return
        lookup: Future[None] = Future()
        lookup.set_running_or_notify_cancel()  # a cancelled waiter then leaves it running
        # An executor refuses work once the main thread has returned.
        with suppress(RuntimeError):  # at the limit of threads, the next connect tries again
            threading.Thread(target=self._run_lookup, args=[lookup], daemon=True).start()
            self._lookup = lookup

    def _run_lookup(self, lookup: Future[None]) -> None:
        with suppress(OSError, ValueError):
            results = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            addresses, preferred = [str(result[4][0]) for result in results], self._addresses[:1]
            self._addresses = sorted(addresses, key=lambda item: item not in preferred)
        lookup.set_result(None)


get_host_addresses = cache(HostAddresses)
os.register_at_fork(after_in_child=get_host_addresses.cache_clear)  # a child has no lookup thread
