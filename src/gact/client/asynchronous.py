"""`gact.AsyncClient`: linearizable puts and gets on a standing cluster."""

import asyncio
import fcntl
import os
import secrets
import time
from contextlib import suppress
from typing import Self

from gact.client.command_queue import CommandQueue
from gact.client.load_shedding import CommandShedError
from gact.client.network import NetworkDriver
from gact.client.pacing import compute_committable_bytes
from gact.client.pending_command import PendingCommand
from gact.core.config import ClusterConfig
from gact.core.environment import NEVER
from gact.errors import GactError, InputError, RunError
from gact.native.loader import load_declared_kernels
from gact.replication.shared import SharedWork
from gact.state.columns import MAX_KEY_BYTES
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES
from gact.transport.clock import Clock
from gact.transport.membership import ClusterDirectory

DEFAULT_TIMEOUT_S = 60.0
MAX_VALUE_BYTES = 1 << 20
MEMBERSHIP_CHECK_INTERVAL_S = 0.25


class ClientTimeoutError(RunError, TimeoutError):
    """No verified answer arrived in time. If `may_commit` is set, a put can still take effect."""

    may_commit = True


class ClientContextError(RunError, RuntimeError):
    """The call came from another process or event loop than the client's."""


class AsyncClient:
    """Owns one free session of the cluster in `directory` until it is closed.

    Any number of tasks of one event loop may share it. Their concurrent calls are batched.
    `timeout_s` bounds each call; `math.inf` waits without a limit.
    """

    def __init__(
        self, directory: str | os.PathLike[str], *, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        if not timeout_s > 0:
            raise InputError(f"timeout_s = {timeout_s}: expected a positive number of seconds")
        self._timeout_s = timeout_s
        self._process_id = os.getpid()
        self._directory = cluster = ClusterDirectory(directory)
        self.session, self._lock_file = cluster.acquire_session()
        config = cluster.config
        signer = cluster.load_private_keys(config.node_count + self.session)
        load_declared_kernels()  # a first compilation must not count toward a call's timeout
        shared = SharedWork(config, cluster.membership.create_scheme())
        self._queue = CommandQueue(shared, self.session, signer, secrets.randbits(63))
        self._clock = Clock(time.time_ns())
        self._driver: NetworkDriver | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._membership_timer: asyncio.TimerHandle | None = None
        self._open_commands: set[PendingCommand] = set()
        self._failure: Exception | None = None

    @property
    def is_inherited(self) -> bool:
        """Whether this is a forked copy. The session and the sockets are the parent process's."""
        return os.getpid() != self._process_id

    async def put(self, key: bytes, value: bytes) -> None:
        """Return once a commit certificate proves that the put is in the log."""
        _check_bytes("value", value, MAX_VALUE_BYTES)
        await self._execute_command(key, value)

    async def get(self, key: bytes) -> bytes | None:
        """Return the certified value of `key`, or None if it has none."""
        return await self._execute_command(key, None)

    async def close(self) -> None:
        """Fail the open calls, close the connections and release the session."""
        if self.is_inherited:
            return
        self._shut_down(RunError("the client is closed; a put that was open may still commit"))
        await asyncio.sleep(0)  # the loop closes the sockets in its next iteration

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _execute_command(self, key: bytes, value: bytes | None) -> bytes | None:
        _check_bytes("key", key, MAX_KEY_BYTES)
        future = asyncio.get_running_loop().create_future()
        deadline_us = int(min(self._clock.get_time_us() + self._timeout_s * 1_000_000, NEVER))
        command = PendingCommand(key, value, future, deadline_us)
        driver = self._get_driver()
        _check_command_size(self._directory.config, command.size_bytes - COMMAND_OVERHEAD_BYTES)
        self._open_commands.add(command)
        self._queue.add_command(command)
        driver.update_timer()
        try:
            async with asyncio.timeout(self._timeout_s):
                return await command.future
        except CommandShedError:
            error = ClientTimeoutError(
                f"{self._directory.path}: this client's backlog leaves no time for an answer "
                f"within {self._timeout_s:g} s, and nothing was changed"
            )
            error.may_commit = False
            raise error from None
        except TimeoutError:
            raise self._build_timeout_error(command) from None
        finally:
            self._open_commands.remove(command)
            self._queue.withdraw_command(command)

    def _get_driver(self) -> NetworkDriver:
        if self.is_inherited:
            raise ClientContextError(
                "an AsyncClient does not survive a fork: create one in each process"
            )
        if self._failure is None:
            self._loop = self._loop or asyncio.get_running_loop()
            if self._loop is not asyncio.get_running_loop():
                raise ClientContextError(
                    "this AsyncClient belongs to the event loop of its first call"
                )
            if self._membership_timer is None:
                self._reload_membership()
        if self._failure is not None:
            raise self._failure.with_traceback(None)
        if self._driver is None:
            self._driver = NetworkDriver(
                self._queue, self._directory, {self.session: None}, self._clock, self._shut_down
            )
            self._queue.attach_connections(self._driver)
        return self._driver

    def _reload_membership(self) -> None:
        """Adopt the current size limits, or fail all calls if the cluster has a new epoch."""
        self._membership_timer = asyncio.get_running_loop().call_later(
            MEMBERSHIP_CHECK_INTERVAL_S, self._handle_membership_timer
        )
        previous = self._directory
        with suppress(GactError):  # the nodes can serve this client without the file
            self._directory = ClusterDirectory(previous.path)
        if self._directory.config.cluster_id != previous.config.cluster_id:
            self._shut_down(
                RunError(
                    f"{previous.path}: the cluster was restored, recovered or created again, and "
                    f"is now in epoch {self._directory.membership.epoch}; create a new client. "
                    "A put that was open may or may not have committed"
                )
            )

    def _handle_membership_timer(self) -> None:
        self._membership_timer = None
        if self._open_commands:
            self._reload_membership()

    def _build_timeout_error(self, command: PendingCommand) -> ClientTimeoutError:
        may_commit = command.value is not None and not self._queue.withdraw_command(command)
        outcome = "the put may still commit" if may_commit else "nothing was changed"
        error = ClientTimeoutError(
            f"{self._directory.path}: no certified answer within {self._timeout_s:g} s, and "
            f"{outcome}; `gact cluster status` shows whether a quorum of nodes is running. "
            "After a restore or recovery, each client's host needs the new cluster.json"
        )
        error.may_commit = may_commit
        return error

    def _shut_down(self, failure: Exception) -> None:
        if self._failure is not None:
            return
        self._failure = failure
        if self._driver is not None:
            self._driver.close()
        fcntl.flock(self._lock_file, fcntl.LOCK_UN)  # a new child may still have the file open
        self._lock_file.close()
        for command in self._open_commands:
            if not command.future.done() and not command.future.get_loop().is_closed():
                command.future.set_exception(failure)


def _check_command_size(config: ClusterConfig, size_bytes: int) -> None:
    for limit_bytes, cause in (
        (config.max_run_bytes, "cluster.max_run_bytes allows"),
        (
            compute_committable_bytes(config),
            "network.bandwidth_mbit_per_s or ingress_mbit_per_s, and cluster.base_timeout_ms allow",
        ),
        (
            config.max_request_bytes,
            "[network] and the largest baseline timeout allow",
        ),
    ):
        max_bytes = limit_bytes - REQUEST_OVERHEAD_BYTES - COMMAND_OVERHEAD_BYTES
        if size_bytes > max_bytes:
            raise InputError(
                f"the key and value have {size_bytes} bytes: {cause} at most {max_bytes}"
            )


def _check_bytes(name: str, data: object, max_bytes: int) -> None:
    if not isinstance(data, bytes):
        raise TypeError(f"{name} has type {type(data).__name__}: expected bytes")
    if len(data) > max_bytes:
        raise InputError(f"{name} has {len(data)} bytes: expected at most {max_bytes}")
