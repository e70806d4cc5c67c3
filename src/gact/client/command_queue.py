"""Batches the commands of concurrent callers into the requests of one session."""

from collections import OrderedDict, deque
from itertools import accumulate, islice, takewhile

from msgspec import Struct

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.isolation import GetIsolator
from gact.client.load_shedding import CommandShedError, LoadShedder, RequestTiming
from gact.client.pacing import compute_batch_bytes
from gact.client.pending_command import PendingCommand
from gact.client.proofs import verify_read_results
from gact.client.router import Router
from gact.client.session import Sessions
from gact.client.transfer_progress import Connections
from gact.core.environment import NEVER, Signer
from gact.crypto.hashing import ZERO_DIGEST
from gact.errors import RequestRefusedError
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Acknowledgement, ReadResults, Reply, ResultNotice
from gact.replication.shared import SharedWork
from gact.state.columns import build_commands, split_values
from gact.state.commands import REQUEST_OVERHEAD_BYTES, Request
from gact.state.requests import describe_requests
from gact.state.results import ResultEntry, ResultTable, iterate_entries

REQUEST_INTERVAL_US = 5_000
"""The shortest time between two cuts. It bounds the signatures that a leader has to check."""

RETRY_ROUND_COUNT = 3
_ISOLATION_RETRY_COUNT = 6


class _OpenRequest(Struct, frozen=True):
    commands: list[PendingCommand]
    timing: RequestTiming


class CommandQueue:
    """Implements `ClientLogic` and `OutcomeListener`."""

    def __init__(self, shared: SharedWork, session: int, signer: Signer, owner_nonce: int) -> None:
        self.deadline_us = NEVER
        self._shared, self._config = shared, shared.config
        self._session = session
        self._owner_nonce = owner_nonce
        self._sessions = Sessions(shared, {session: signer}, {session: 0})
        self._batch_bytes = compute_batch_bytes(shared.config)
        retry_interval_us = max(RETRY_ROUND_COUNT * shared.config.round_interval_us, 250_000)
        self._router = Router(shared, self._sessions, self, retry_interval_us)
        self._unsigned: OrderedDict[PendingCommand, None] = OrderedDict()
        self._shedder = LoadShedder(self._batch_bytes, shared.config.max_run_bytes // 2)
        self._shed: set[PendingCommand] = set()  # until their calls withdraw them
        self._signed: deque[_OpenRequest] = deque()
        # by the sequence of a committed request
        self._open_gets: dict[int, list[PendingCommand]] = {}
        self._repeated_gets: dict[int, list[PendingCommand]] = {}  # a late result still answers
        self._isolator = GetIsolator(_ISOLATION_RETRY_COUNT * retry_interval_us)
        self._is_block_full = False  # that of the acknowledgement that is being handled
        self._next_cut_us = 0
        self._replaced: deque[_OpenRequest] = deque()  # as `Sessions.replaced`
        self._refused_limit_bytes = 0  # which the first of those requests exceeds

    def attach_connections(self, connections: Connections) -> None:
        self._router.connections = connections

    def add_command(self, command: PendingCommand) -> None:
        self._unsigned[command] = None
        self._update_deadline()

    def withdraw_command(self, command: PendingCommand) -> bool:
        """Return whether `command` was still unsigned. A signed request cannot be withdrawn."""
        is_unsigned = command in self._unsigned or command in self._shed
        self._unsigned.pop(command, None)
        self._shed.discard(command)
        return is_unsigned

    def handle_timer(self, now_us: int) -> Submissions | None:
        if sequences := self._isolator.select_sequences(now_us, self._open_gets):
            gets = [command for sequence in sequences for command in self._open_gets.pop(sequence)]
            repeated = filter(self._isolator.commands.__contains__, gets)
            self._unsigned = OrderedDict.fromkeys([*repeated, *self._unsigned])
        for sequence in self._router.take_abandoned(now_us, self._session, self._is_abandoned):
            self._isolator.record_abandoned(sequence, len(self._open_gets.pop(sequence, ())))
        if now_us >= self._next_cut_us:
            if limit_bytes := self._router.find_exceeded_limit(self._session):
                self._replace_refused_request(now_us, limit_bytes)
            while self._may_cut_request():
                self._cut_request(now_us)
                self._next_cut_us = now_us + REQUEST_INTERVAL_US
        submissions = self._router.take_submissions(now_us)
        self._update_deadline()
        return submissions

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> Submissions | None:
        self._is_block_full = type(reply) is Acknowledgement and reply.header.is_full
        if type(reply) is ResultNotice:
            last_sequence = min(
                reply.last_sequence, self._sessions.get_head_sequence(self._session)
            )
            self._isolator.record_notice(range(reply.first_sequence, last_sequence + 1))
        self._router.handle_reply(now_us, sender, reply)
        if self._repeated_gets and type(reply) is ReadResults:
            self._handle_late_results(reply)
        return self.handle_timer(now_us)

    def handle_acknowledgements(self, now_us: int, outcomes: IntArray, height: int) -> None:
        ((_, last_sequence, request_count, *_),) = outcomes.tolist()
        if self._replaced:
            self._resolve_replaced_requests()
        if self._unsigned:
            open_bytes = sum(request.timing.size_bytes for request in self._signed)
            if open_bytes >= self._shedder.window_bytes:
                self._shedder.record_blocked_command(now_us)
        requests = [self._signed.popleft() for _ in range(request_count)]
        self._shedder.record_block(now_us, [item.timing for item in requests], self._is_block_full)
        for sequence, request in enumerate(requests, last_sequence - request_count + 1):
            for command in request.commands:
                if command.value is None:
                    self._open_gets.setdefault(sequence, []).append(command)
                else:
                    command.set_result(None)
        if not self._signed and not self._unsigned:
            self._shedder.reset_window()
        elif self._shedder.is_overloaded:
            self._shed_expiring_commands(now_us)

    def handle_results(self, now_us: int, entries: ResultTable) -> None:
        for _, entry, *_ in iterate_entries(entries):
            self._repeat_gets(_answer_gets(self._open_gets, entry))

    def handle_lost_results(self, session: int, sequence: int) -> None:
        commands = self._repeated_gets[sequence] = self._open_gets.pop(sequence, [])
        self._repeat_gets(commands)

    def _is_abandoned(self, sequence: int) -> bool:
        return all(command.future.done() for command in self._open_gets.get(sequence, ()))

    def _shed_expiring_commands(self, now_us: int) -> None:
        """Fail the calls with too little time, except for the latest batch.

        They fail at once, because the answer to a call implies the effect of earlier open puts.
        """
        sizes = accumulate(command.size_bytes for command in reversed(self._unsigned))
        kept_count = 1 + len(list(takewhile(lambda total: total < self._batch_bytes, sizes)))
        older = islice(self._unsigned, max(len(self._unsigned) - kept_count, 0))
        min_deadline_us = self._shedder.compute_min_deadline_us(now_us)
        for command in list(takewhile(lambda item: item.deadline_us < min_deadline_us, older)):
            del self._unsigned[command]
            self._shed.add(command)
            if not command.future.done():
                command.future.set_exception(CommandShedError())

    def _replace_refused_request(self, now_us: int, limit_bytes: int) -> None:
        """Sign a rival without puts: a node with other settings may have admitted the request."""
        self._replaced, self._signed, self._refused_limit_bytes = self._signed, deque(), limit_bytes
        self._batch_bytes = min(self._batch_bytes, limit_bytes)
        self._sessions.replace_chain(self._session)
        self._sign_request(now_us, [])

    def _resolve_replaced_requests(self) -> None:
        """Continue from the chain that has committed. The other one never will."""
        replaced, self._replaced = self._replaced, deque()
        if self._sessions.replaced.pop(self._session, None) is None:
            self._signed = replaced
            return
        for command in replaced[0].commands:
            size_bytes = REQUEST_OVERHEAD_BYTES + command.size_bytes
            if size_bytes > self._refused_limit_bytes and not command.future.done():
                command.future.set_exception(
                    RequestRefusedError(
                        f"the request has {size_bytes} bytes: the nodes' [network] settings allow "
                        f"at most {self._refused_limit_bytes}; nothing was changed"
                    )
                )
        commands = [
            item for request in replaced for item in request.commands if not item.future.done()
        ]
        self._unsigned = OrderedDict.fromkeys([*commands, *self._unsigned])

    def _handle_late_results(self, reply: ReadResults) -> None:
        entries = reply.proof.entries
        is_well_formed = entries.is_well_formed(self._config.session_count)
        if is_well_formed and verify_read_results(self._shared, reply):
            for session, entry, *_ in iterate_entries(entries):
                if session == self._session:
                    _answer_gets(self._repeated_gets, entry)
        self._repeated_gets = {
            sequence: commands
            for sequence, commands in self._repeated_gets.items()
            if not all(command.future.done() for command in commands)
        }

    def _repeat_gets(self, commands: list[PendingCommand]) -> None:
        """A get changes nothing, and its repetition takes effect within the same call."""
        for command in commands:
            if not command.future.done():
                self._unsigned[command] = None

    def _may_cut_request(self) -> bool:
        open_bytes: int = self._sessions.rows.item(self._session, session_row.OPEN_BYTES)
        if not self._unsigned or self._replaced or open_bytes >= self._shedder.window_bytes:
            return False
        first = next(iter(self._unsigned))
        if self._isolator.commands:
            return first in self._isolator.commands and not self._signed
        return self._may_sign_command(first) or not self._signed

    def _may_sign_command(self, command: PendingCommand) -> bool:
        """Until a request of this owner commits, `Sessions.take_over` may sign each one again."""
        if self._isolator.commands:
            return command in self._isolator.commands
        is_head_own = self._sessions.rows.item(self._session, session_row.IS_HEAD_OWN)
        return command.value is None or bool(is_head_own)

    def _cut_request(self, now_us: int) -> None:
        commands: list[PendingCommand] = []
        size_bytes = REQUEST_OVERHEAD_BYTES
        for command in islice(self._unsigned, self._config.max_run_command_count):
            size_bytes += command.size_bytes
            if (size_bytes > self._batch_bytes and commands) or not self._may_sign_command(command):
                break
            commands.append(command)
        for command in commands:
            del self._unsigned[command]
        self._sign_request(now_us, commands)

    def _sign_request(self, now_us: int, commands: list[PendingCommand]) -> None:
        """A request cannot be empty, so one without `commands` gets a random key."""
        waiting = commands[-1:] or list(islice(self._unsigned, 1))
        deadline_us = waiting[0].deadline_us if waiting else NEVER
        size_bytes = REQUEST_OVERHEAD_BYTES + sum(command.size_bytes for command in commands)
        timing = RequestTiming(
            now_us, deadline_us, size_bytes, not self._signed, self._shedder.acknowledged_bytes
        )
        self._signed.append(_OpenRequest(commands, timing))
        pairs = [(command.key, command.value) for command in commands]
        columns = build_commands(pairs or [(self._owner_nonce.to_bytes(16), None)])
        unsigned = Request(self._session, 0, ZERO_DIGEST, self._owner_nonce, columns, b"")
        self._router.append_requests(now_us, describe_requests([unsigned]))

    def _update_deadline(self) -> None:
        is_refused = self._router.find_exceeded_limit(self._session) is not None
        cut_us = self._next_cut_us if is_refused or self._may_cut_request() else NEVER
        self.deadline_us = min(cut_us, self._isolator.end_us, self._router.deadline_us)


def _answer_gets(gets: dict[int, list[PendingCommand]], entry: ResultEntry) -> list[PendingCommand]:
    """Remove the sequences of `entry` from `gets`. Return the gets beyond its size limit."""
    results, unanswered = iter(split_values(entry.value_lengths, entry.values)), []
    for sequence, read_count in enumerate(entry.read_counts, entry.first_sequence):
        request_results = list(islice(results, read_count))
        commands = gets.pop(sequence, [])
        for command, result in zip(commands, request_results, strict=False):
            command.set_result(result)
        unanswered += commands[len(request_results) :]
    return unanswered
