"""Hints with an array of one entry per node. Each stands for one ordinary hint per node.

Only the advisor's host and the tools that read its log decode these. A node never gets one.
"""

from collections.abc import Callable, Sequence
from typing import Any

import msgspec
from msgspec.structs import asdict, fields, replace

from gact.arrays import IntArray
from gact.core.hint import Hint
from gact.core.hint_words import NUMBER_NAMES, PER_NODE_NAMES
from gact.guard.hints import MAX_HINT_BYTES, decode_hint
from gact.spec.experiment import ExperimentSpec

_ENTRY_BYTES = 512  # fits a node's id, its numbers and 64 peers, with spaces

# Each per-node field stays undecoded at first, because its type depends on its first bytes.
_DECODER = msgspec.json.Decoder(
    msgspec.defstruct(
        "_Outline",
        [(name, msgspec.Raw, msgspec.Raw(b"null")) for name in PER_NODE_NAMES],
        bases=(Hint,),
    )
)
_TYPES = {field.name: field.type for field in fields(Hint) if field.name in PER_NODE_NAMES}
_VALUE_DECODERS = {name: msgspec.json.Decoder(item) for name, item in _TYPES.items()}
_ARRAY_DECODERS = {name: msgspec.json.Decoder(list[item]) for name, item in _TYPES.items()}  # type: ignore[valid-type]


class IntegerArray(Sequence[Any]):
    """A column without null whose lists, if any, are equally long. It reads as the decoded one."""

    def __init__(self, values: IntArray, text: bytes) -> None:
        self.values = values  # with a row per list
        self.text = text  # as `msgspec` would encode it

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, index: Any) -> Any:
        entry = self.values[index].tolist()
        return entry if self.values.ndim == 1 else tuple(entry)


ArrayParser = Callable[[bytes, int], IntegerArray | None]
"""Takes valid JSON and its expected depth. It returns None unless the result can hold it."""


class ArrayHint(msgspec.Struct, frozen=True):
    shared: Hint  # it lacks `nodes` and the fields of `columns`
    nodes: Sequence[int]  # distinct members
    columns: dict[str, Sequence[Any]]  # by field name, an entry or None for each of `nodes`

    def build_hint(self, index: int) -> Hint:
        """Return the ordinary hint of `nodes[index]`."""
        values = {name: column[index] for name, column in self.columns.items()}
        return replace(self.shared, nodes=self.nodes[index], **values)

    def select_nodes(self, nodes: frozenset[int]) -> "ArrayHint":
        indexes = [index for index, node in enumerate(self.nodes) if node in nodes]
        columns = {name: [items[i] for i in indexes] for name, items in self.columns.items()}
        return ArrayHint(self.shared, [self.nodes[index] for index in indexes], dict(columns))

    def replace_fields(self, **values: Any) -> "ArrayHint":
        """Give all nodes the same `values`."""
        columns = {name: items for name, items in self.columns.items() if name not in values}
        return ArrayHint(replace(self.shared, **values), self.nodes, columns)

    def encode_line(self, node_count: int) -> bytes:
        table = msgspec.to_builtins(self.shared)
        if self.nodes != range(node_count) and list(self.nodes) != list(range(node_count)):
            table["nodes"] = self.nodes
        return msgspec.json.encode(
            table | self.columns, enc_hook=lambda item: msgspec.Raw(item.text)
        )


def has_arrays(line: bytes) -> bool:
    """Whether `line` is a hint whose fields may need `decode_array_hint`."""
    return _decode_outline(line) is not None


def _decode_outline(line: bytes) -> Any:
    """Return None unless it has an array."""
    try:
        outline = _DECODER.decode(line)
    except (ValueError, RecursionError):
        return None
    has_array = any(_is_array(name, getattr(outline, name)) for name in PER_NODE_NAMES)
    return outline if has_array else None


def decode_array_hint(
    line: bytes, spec: ExperimentSpec, parse_array: ArrayParser = lambda *_: None
) -> ArrayHint | None:
    """Return None if `line` has no arrays. Raise ValueError if it has invalid ones."""
    if (outline := _decode_outline(line)) is None:
        return None
    node_count = spec.cluster.node_count
    if len(line) > (max_bytes := MAX_HINT_BYTES + _ENTRY_BYTES * node_count):
        raise ValueError(f"Expected at most {max_bytes} bytes")
    values = asdict(outline)
    columns: dict[str, Sequence[Any]] = {}
    for name in PER_NODE_NAMES:
        try:
            if _is_array(name, values[name]):
                text, values[name] = bytes(values[name]), None
                integers = parse_array(text, 1 if name in NUMBER_NAMES else 2)
                columns[name] = integers or _ARRAY_DECODERS[name].decode(text)
            else:
                values[name] = _VALUE_DECODERS[name].decode(values[name])
        except ValueError as error:
            raise ValueError(f"{name}: {error}") from None
    selector = values.pop("nodes")
    nodes = _resolve_nodes(selector, spec)
    for name, column in columns.items():
        if isinstance(selector, tuple) and len(column) == len(nodes):
            continue
        if len(column) != node_count:
            raise ValueError(
                f"{name} has {len(column)} entries; expected one for each id in a list `nodes`, "
                f"or node_count = {node_count}"
            )
        if selector != "all":
            columns[name] = [column[node] for node in nodes]
    received = decode_hint(msgspec.json.encode(Hint(**values)))
    if received.hint is None:
        raise ValueError(f"{received.reason} without the arrays")
    return ArrayHint(received.hint, nodes, columns)


def read_array_hint(line: bytes, spec: ExperimentSpec) -> ArrayHint | None:
    """Return None unless `line` is a valid hint with arrays."""
    try:
        return decode_array_hint(line, spec)
    except ValueError:
        return None


def _is_array(name: str, value: msgspec.Raw) -> bool:
    """A list of nodes is an ordinary value, unless its first item is a list or null."""
    text = bytes(value)
    if name not in NUMBER_NAMES:
        return text.startswith(b"[") and text[1:].lstrip().startswith((b"[", b"n"))
    return text.startswith(b"[")


def _resolve_nodes(selector: str | int | tuple[int, ...], spec: ExperimentSpec) -> Sequence[int]:
    node_count = spec.cluster.node_count
    if isinstance(selector, str):
        return range(node_count) if selector == "all" else spec.resolve_nodes(selector)
    nodes = (selector,) if isinstance(selector, int) else selector
    if len(set(nodes)) < len(nodes) or not all(0 <= node < node_count for node in nodes):
        raise ValueError(f"nodes: expected distinct ids below {node_count}")
    return nodes
