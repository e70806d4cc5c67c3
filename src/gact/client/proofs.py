"""Verification of the proofs in replies. A client trusts no single node."""

from gact.replication.messages.clients import Acknowledgement, ReadResults
from gact.replication.shared import SharedWork
from gact.state import head_row
from gact.state.heads import HEAD_BYTES, view_heads
from gact.state.result_chains import verify_results


def verify_acknowledgement(shared: SharedWork, reply: Acknowledgement) -> bool:
    header, content = reply.header, shared.validator.content
    count, remainder = divmod(len(reply.heads), HEAD_BYTES)
    return (
        count > 0
        and not remainder
        and shared.protocol.is_valid_proof(shared.verifier, header, (reply.child, reply.child_qc))
        and content.verify_paths(
            shared.config.session_count,
            view_heads(reply.heads)[:, head_row.SESSION].copy(),
            content.hash_heads(reply.heads),
            reply.paths,
            header.sessions_root,
        )
    )


def verify_read_results(shared: SharedWork, reply: ReadResults) -> bool:
    """The entries of `reply` must be well-formed."""
    root = reply.header.execution.results_root
    return shared.verifier.is_certified(reply.header, reply.qc) and verify_results(
        shared.validator.content, reply.proof, shared.config.session_count, root
    )
