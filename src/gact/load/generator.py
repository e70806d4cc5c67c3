"""The open-loop load generator of both runtimes: time and replies in, submissions out."""

from collections.abc import Callable
from pathlib import Path

from gact.client.router import Router
from gact.client.session import SessionConflictError, Sessions
from gact.core.environment import NEVER, Signer
from gact.crypto.hashing import hash_fields
from gact.load.homes import assign_homes
from gact.load.meter import MeteredEvidenceWriter
from gact.load.offers import Offers
from gact.load.window import compute_window
from gact.load.workload import Workload
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Reply
from gact.replication.shared import SharedWork
from gact.spec.experiment import ExperimentSpec
from gact.state import head_row
from gact.transport.client_status import ClientStatus


class LoadGenerator:
    """Call `handle_timer` at `deadline_us`, and send the submissions that each call returns."""

    def __init__(
        self,
        spec: ExperimentSpec,
        shared: SharedWork,
        get_signer: Callable[[int], Signer],
        run_directory: Path,
        shard: range | None = None,
    ) -> None:
        """It offers the load of the sessions in `shard`, by default all."""
        config, load, workload = shared.config, spec.load, Workload(spec)
        population = workload.population
        self._evidence = MeteredEvidenceWriter(run_directory, spec, shared.scheme.content_hash)
        shard = shard or range(load.session_count)
        regions = {session: population.session_regions[session] for session in shard}
        signers = {session: get_signer(config.node_count + session) for session in regions}
        # The sessions of a region or a home share replies. Joining a group takes all their keys.
        statement = hash_fields("reply-group", config.cluster_id)
        secret = hash_fields("reply-group", [item.sign(statement) for item in signers.values()])
        groups = {key: 1 + int.from_bytes(secret[:7]) + region for key, region in regions.items()}
        for index, home in enumerate(homes := assign_homes(spec, shard)):
            groups |= dict.fromkeys(home.sessions.tolist(), 1 + int.from_bytes(secret[:7]) + index)
        self._sessions = Sessions(shared, signers, groups)
        windows = {
            item: compute_window(spec, config, population.session_shares[item]) for item in shard
        }
        timeout_us, retry_interval_us = load.timeout_ms * 1_000, load.retry_interval_ms * 1_000
        self._offers = Offers(workload, windows, timeout_us, self._evidence.handle_expiry)
        self._router = Router(shared, self._sessions, self._evidence, retry_interval_us, homes)
        self.deadline_us = self._offers.next_due_us

    @property
    def is_drained(self) -> bool:
        """Whether the load has ended and every command has its answer or has expired."""
        offers = self._offers
        return offers.next_due_us == NEVER and not offers.blocked_count and self._router.is_idle

    @property
    def acknowledged_height(self) -> int:
        return self._evidence.acknowledged_height

    def handle_timer(self, now_us: int) -> Submissions | None:
        if now_us >= self._offers.next_due_us:
            self._sign_due_requests(now_us)
        return self._take_submissions(now_us)

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> Submissions | None:
        try:
            self._router.handle_reply(now_us, sender, reply)
        except SessionConflictError:
            return None  # the cluster committed a forged request, which `validity` reports
        if self._offers.blocked_count:
            self._sign_due_requests(now_us)
        return self._take_submissions(now_us)

    def measure_status(self, now_us: int) -> ClientStatus:
        now_us = max(now_us, self._evidence.measured_us)
        return self._evidence.measure_status(
            now_us, self._offers.list_waits(now_us, self._sessions)
        )

    def has_answered_until(self, time_us: int, now_us: int) -> bool:
        """Return whether each command that was scheduled before `time_us` has ended."""
        waits = self._offers.list_waits(now_us, self._sessions)
        return all(item.longest_us <= now_us - time_us for item in waits)

    def redirect_evidence(self, run_directory: Path) -> None:
        self._evidence.redirect_file(run_directory)

    def close(self) -> None:
        self._evidence.close(self._sessions.tails[:, head_row.SEQUENCE].tolist())

    def _sign_due_requests(self, now_us: int) -> None:
        requests = self._offers.take_requests(now_us, self._sessions)
        if len(requests.rows):
            self._router.append_requests(now_us, requests)
            self._evidence.record_stamps(requests)
        self._evidence.flush_expiries()

    def _take_submissions(self, now_us: int) -> Submissions | None:
        submissions = self._router.take_submissions(now_us)
        self.deadline_us = min(self._offers.next_due_us, self._router.deadline_us)
        return submissions
