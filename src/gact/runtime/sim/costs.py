"""The size of each message on the wire, and the CPU time that a live node would spend.

The simulator does pure work once for all nodes, so most costs cannot be measured from the calls
that a node makes. They are derived from the messages that it receives and the effects it returns.
"""

from collections.abc import Iterable, Sequence

from msgspec.msgpack import encode

from gact.core.config import ClusterConfig
from gact.crypto.scheme import MIN_PARALLEL_COUNT, SignatureScheme
from gact.replication.messages.blocks import Certificates, Header, Proposal
from gact.replication.messages.clients import Acknowledgement, Forward, ReadResults, Redirect
from gact.replication.messages.finalization import Finalization, FinalizeQuery, FinalizeVote
from gact.replication.messages.payloads import PayloadQuery, PayloadResponse, Piece, PieceQuery
from gact.replication.messages.restart import RestartAnswer, RestartQuery
from gact.replication.messages.rounds import (
    AbstentionNotice,
    LeaderProbe,
    LeaderProbeAnswer,
    SignalCertificate,
    Timeout,
    TimeoutSignal,
    Vote,
)
from gact.replication.messages.sync import ChunkResponse, SyncResponse
from gact.replication.messages.unions import Encapsulated, Message
from gact.spec.hardware import CpuSpec
from gact.state import request_row
from gact.state.commands import Request
from gact.state.requests import RequestTable

FRAME_BYTES = 100  # TCP/IP headers, the length prefix and the MAC
_SIGNATURES_BYTES = 96 + 64  # a BLS share and an Ed25519 signature


class MeteredScheme:
    """A `SignatureScheme` that adds the modelled time of each check to `elapsed_us`."""

    def __init__(self, inner: SignatureScheme, cpu: CpuSpec) -> None:
        self.content_hash = inner.content_hash
        self._inner = inner
        self._verify_us = round(cpu.verify_us)
        self._verify_aggregate_us = round(cpu.verify_aggregate_us)
        self.elapsed_us = 0

    def verify(self, address: int, message: bytes, signature: bytes, /) -> bool:
        self.elapsed_us += self._verify_us
        return self._inner.verify(address, message, signature)

    def aggregate(self, shares: Iterable[bytes], /) -> bytes:
        return self._inner.aggregate(shares)

    def verify_aggregate(self, groups: Sequence[tuple[bytes, bytes]], signature: bytes, /) -> bool:
        self.elapsed_us += self._verify_aggregate_us
        return self._inner.verify_aggregate(groups, signature)


class CostModel:
    def __init__(self, cpu: CpuSpec, node_count: int) -> None:
        self.send_us = round(cpu.send_us)
        self.vote_us = round(cpu.sign_share_us + cpu.sign_us)
        # A node enters a round by verifying one certificate, and signs a timeout as it does a vote.
        self.round_entry_us = round(cpu.verify_aggregate_us)
        self.restart_us = round(1000 * cpu.restart_ms)
        self.execute_command_ns = round(1000 * cpu.execute_command_us)
        # The time per message, the bytes per microsecond, and the time per signature.
        self.payload_rates = cpu.receive_us, cpu.payload_mb_per_s, cpu.verify_us
        self._parallel_speedup = cpu.parallel_verify_speedup

        receive_us = round(cpu.receive_us)
        share_us = round(cpu.receive_us + cpu.aggregate_share_us)
        qc_bytes = 140 + node_count // 4
        self._header_bytes = header_bytes = FRAME_BYTES + 300 + qc_bytes
        self._certificate_bytes = header_bytes + qc_bytes  # a header with its QC
        self._qc_bytes, self._header_us = qc_bytes, round(cpu.receive_us + cpu.verify_us)
        self.fixed_costs: dict[type, tuple[int, int]] = {
            Vote: (FRAME_BYTES + 40 + _SIGNATURES_BYTES, share_us),
            FinalizeVote: (FRAME_BYTES + 40 + _SIGNATURES_BYTES, share_us),
            FinalizeQuery: (FRAME_BYTES + qc_bytes, receive_us),
            Finalization: (FRAME_BYTES + qc_bytes, receive_us + self.round_entry_us),
            Timeout: (FRAME_BYTES + qc_bytes + _SIGNATURES_BYTES, share_us),
            TimeoutSignal: (FRAME_BYTES + qc_bytes + _SIGNATURES_BYTES, share_us),
            AbstentionNotice: (FRAME_BYTES + qc_bytes + _SIGNATURES_BYTES, share_us),
            SignalCertificate: (FRAME_BYTES + qc_bytes, receive_us),
            LeaderProbe: (FRAME_BYTES, receive_us),
            LeaderProbeAnswer: (FRAME_BYTES, receive_us),
            Certificates: (FRAME_BYTES + qc_bytes, receive_us),
            PayloadQuery: (FRAME_BYTES + 40, receive_us),
            PieceQuery: (FRAME_BYTES + 8, receive_us),
            RestartQuery: (FRAME_BYTES + 32, receive_us),
            RestartAnswer: (FRAME_BYTES + 32 + qc_bytes, receive_us),
            Redirect: (FRAME_BYTES + qc_bytes, receive_us),
        }

    def measure_message(self, message: Message) -> tuple[int, int]:
        """Return the size in bytes and the receiver's CPU time in microseconds."""
        if fixed_costs := self.fixed_costs.get(type(message)):
            return fixed_costs
        match message:
            case Header():
                return self._count_header_bytes(message), self._header_us
            case Proposal():
                size_bytes = self._count_header_bytes(message.header) + message.header.payload_bytes
                return self._measure_payload(size_bytes, _count_sessions(message.requests))
            case Piece():  # the receiver's check of its signature is metered
                size_bytes = self._count_header_bytes(message.header) + 80 + len(message.data)
                return self._measure_payload(size_bytes, 0)
            case Forward():
                size_bytes = FRAME_BYTES + _sum_sizes(message.requests)
                return self._measure_payload(size_bytes, len(message.requests))
            case Acknowledgement():
                size_bytes = self._certificate_bytes + len(message.heads) + len(message.paths)
                return self._measure_payload(self._header_bytes + size_bytes, 0)
            case ReadResults():
                size_bytes = message.proof.entries.size_bytes + len(message.proof.paths)
                return self._measure_payload(self._certificate_bytes + size_bytes, 0)
            case PayloadResponse():
                return self.measure_message(message.proposal)
            case Encapsulated():
                return self.measure_message(message.message)
            case SyncResponse():
                costs = [
                    self.measure_message(item if item.requests else item.header)
                    for item in message.proposals
                ]
                return (
                    FRAME_BYTES + sum(size_bytes for size_bytes, _ in costs),
                    sum(cost_us + self.round_entry_us for _, cost_us in costs),
                )
            case ChunkResponse():
                return self._measure_payload(FRAME_BYTES + len(message.chunk), 0)
        return self._measure_payload(FRAME_BYTES + len(encode(message)), 0)

    def measure_decoding(self, proposal: Proposal) -> tuple[int, int]:
        """Return the time to restore a payload from its pieces, and what parity adds to that."""
        size_bytes, bytes_per_us = proposal.header.payload_bytes, self.payload_rates[1]
        _, cost_us = self._measure_payload(size_bytes, _count_sessions(proposal.requests))
        return cost_us, round(size_bytes / bytes_per_us)

    def list_submit_rates(self, config: ClusterConfig) -> tuple[float, float, float]:
        """Return `payload_rates` for submits. A node checks those of all sessions together."""
        return *self.payload_rates[:2], self._compute_verify_us(config.session_count)

    def _compute_verify_us(self, signature_count: int) -> float:
        """Return the elapsed time per signature."""
        is_parallel = signature_count >= MIN_PARALLEL_COUNT
        return self.payload_rates[2] / (self._parallel_speedup if is_parallel else 1)

    def _count_header_bytes(self, header: Header) -> int:
        return self._header_bytes + self._qc_bytes * (header.get_commit_qc() is not None)

    def _measure_payload(self, size_bytes: int, signature_count: int) -> tuple[int, int]:
        receive_us, bytes_per_us, _ = self.payload_rates
        verify_us = self._compute_verify_us(signature_count)
        cost_us = receive_us + size_bytes / bytes_per_us + signature_count * verify_us
        return size_bytes, round(cost_us)


def _sum_sizes(requests: Sequence[Request]) -> int:
    if isinstance(requests, RequestTable):
        return requests.sum_column(request_row.SIZE_BYTES)
    return sum(request.size_bytes for request in requests)


def _count_sessions(requests: Sequence[Request]) -> int:
    if isinstance(requests, RequestTable):
        return len(set(requests.rows[:, request_row.SESSION].tolist()))
    return len({request.session for request in requests})
