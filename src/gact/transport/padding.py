"""Detects tuples that are longer than in any message that a correct member sends or relays."""

from msgspec import Struct

from gact.core.config import ClusterConfig
from gact.crypto.hashing import DIGEST_BYTES
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.sync import SyncResponse
from gact.state.commands import REQUEST_OVERHEAD_BYTES

_MIN_CHECKED_BODY_BYTES = 1 << 10  # a shorter body decodes in about the time of the check
_SPARE_ITEM_COUNT = 64  # covers recent leaders, a Merkle path and the blocks of a sync response


def is_padded(value: Struct, body_bytes: int, config: ClusterConfig) -> bool:
    """`value` is a message that was decoded from `body_bytes`, or a struct inside it."""
    if body_bytes < _MIN_CHECKED_BODY_BYTES:
        return False
    for name in value.__struct_fields__:
        field = getattr(value, name)
        if type(field) is tuple:
            if len(field) > _get_max_length(value, name, body_bytes, config):
                return True
        elif isinstance(field, Struct) and is_padded(field, body_bytes, config):
            return True
    if type(value) is SyncResponse:
        request_count = sum(len(proposal.requests) for proposal in value.proposals)
        return request_count * REQUEST_OVERHEAD_BYTES > config.max_block_bytes or any(
            is_padded(proposal, body_bytes, config) for proposal in value.proposals
        )
    return False


def _get_max_length(value: Struct, field_name: str, body_bytes: int, config: ClusterConfig) -> int:
    if type(value) is Proposal:
        # Not `body_bytes`: a correct relay forwards a faulty leader's empty requests.
        return min(value.header.payload_bytes, config.max_block_bytes) // REQUEST_OVERHEAD_BYTES
    if field_name in ("groups", "recent_leaders", "path", "proposals", "shares"):
        return config.node_count + _SPARE_ITEM_COUNT  # the signers of groups are disjoint
    if field_name == "heads":
        return config.session_count
    if field_name in ("requests", "chunk_digests"):
        return body_bytes // DIGEST_BYTES  # each item has a digest
    return body_bytes
