"""Removes a hint's padding before delivery, so that it can inflate neither trace nor inputs."""

import msgspec
from msgspec.structs import replace

from gact.core.hint_fields import NODE_LIST_FIELDS
from gact.guard.hints import TRACED_PREFIX_BYTES, ReceivedHint, decode_hint
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set

_SHORT_NODE_SET_LENGTH = 16  # too short to be padding; resolving a set takes time per node


def compact_hint(spec: ExperimentSpec, received: ReceivedHint) -> ReceivedHint:
    """Return a hint with the same verdict and effect, whose size depends on its meaning only.

    The advisor's host has checked `nodes`, which the guard does not read.
    """
    hint = received.hint
    if len(received.raw) <= TRACED_PREFIX_BYTES:
        return received
    if hint is None:
        return ReceivedHint(received.get_traced_bytes(), None, received.error)
    if isinstance(hint.nodes, tuple):
        hint = replace(hint, nodes=tuple(sorted(set(hint.nodes))))
    elif isinstance(hint.nodes, str) and len(hint.nodes) > _SHORT_NODE_SET_LENGTH:
        ranges = format_node_set(spec.resolve_nodes(hint.nodes))
        hint = replace(hint, nodes=min(hint.nodes, ranges, key=len) or ())  # "" is invalid
    if spec.guard.level != "off":
        for field in NODE_LIST_FIELDS:
            max_length = getattr(spec.guard, field.envelope_key)
            nodes = _truncate_ordering(
                getattr(hint, field.name), spec.cluster.node_count, max_length
            )
            hint = replace(hint, **{field.name: nodes})
    return decode_hint(msgspec.json.encode(hint))


def _truncate_ordering(
    nodes: tuple[int, ...] | None, node_count: int, max_length: int
) -> tuple[int, ...] | None:
    """End `nodes` at the first id that puts it outside its envelope."""
    if nodes is not None:
        seen_nodes = set()
        for index, node in enumerate(nodes):
            if index == max_length or node in seen_nodes or not 0 <= node < node_count:
                return nodes[: index + 1]
            seen_nodes.add(node)
    return nodes
