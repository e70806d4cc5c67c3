"""The bytes that nodes sign. Each covers the cluster, the message type and every field acted on."""

from msgspec.structs import replace

from gact.core.config import ClusterConfig
from gact.core.environment import Signer
from gact.crypto.hashing import hash_fields
from gact.replication.messages.blocks import Header
from gact.replication.messages.payloads import Piece
from gact.replication.messages.rounds import ABSTENTION_GROUP, SIGNAL_GROUP


def build_attribution(statement: bytes, share: bytes) -> bytes:
    """Return what a share's individual signature covers, so that a bad share is attributable."""
    return b"share" + statement + share


def sign_statement(signer: Signer, statement: bytes) -> tuple[bytes, bytes]:
    """Return the share and its individual signature."""
    share = signer.sign_share(statement)
    return share, signer.sign(build_attribution(statement, share))


def build_vote_statement(
    cluster_id: bytes, round_number: int, block_digest: bytes, nominee: int
) -> bytes:
    return hash_fields("vote", cluster_id, round_number, block_digest, nominee)


def build_finalize_statement(cluster_id: bytes, round_number: int, block_digest: bytes) -> bytes:
    return hash_fields("finalize", cluster_id, round_number, block_digest)


def build_timeout_statement(cluster_id: bytes, last_round: int, high_qc_round: int) -> bytes:
    return hash_fields("timeout", cluster_id, last_round, high_qc_round)


def build_signal_statement(cluster_id: bytes, round_number: int) -> bytes:
    return hash_fields("timeout-signal", cluster_id, round_number)


def build_abstention_statement(cluster_id: bytes, view: int) -> bytes:
    return hash_fields("abstention", cluster_id, view)


def build_group_statement(config: ClusterConfig, round_number: int, group: int) -> bytes:
    """Return what one group of a TC or a signal certificate for `round_number` signed."""
    cluster_id, view = config.cluster_id, config.views.get_view(round_number)
    if group == SIGNAL_GROUP:
        return build_signal_statement(cluster_id, round_number)
    if group == ABSTENTION_GROUP:
        return build_abstention_statement(cluster_id, view)
    return build_timeout_statement(cluster_id, config.views.get_last_round(view), group)


def build_poll_statement(cluster_id: bytes, root: bytes, view: int) -> bytes:
    return hash_fields("restart-poll", cluster_id, root, view)


def build_header_statement(cluster_id: bytes, header: Header) -> bytes:
    unsigned = replace(header, signature=b"")
    return b"header" + hash_fields("header", cluster_id, unsigned.get_hashed_value())


def build_piece_statement(cluster_id: bytes, piece: Piece, data_digest: bytes) -> bytes:
    """`data_digest` covers the piece's data and its index."""
    counts = piece.data_count, piece.sent_count, piece.attempt, piece.is_packed
    return b"piece" + hash_fields("piece", cluster_id, piece.header.digest, *counts, data_digest)
