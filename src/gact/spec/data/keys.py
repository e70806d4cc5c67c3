"""Refuses the keys about a data file that would have no effect."""

import msgspec
from blake3 import blake3

from gact.errors import InputError
from gact.spec.data.urls import get_keys_digest, is_data_url
from gact.spec.load import LoadSpec
from gact.spec.network import NetworkSpec
from gact.spec.schema import Table, format_value

# By the key of each file, the keys that take effect when it is read.
_FILE_KEYS = {
    ("network", "round_trip_file"): (
        "round_trip_columns",
        "round_trip_fill",
        "round_trip_unit",
        "round_trip_one_way",
    ),
    ("network", "node_file"): (),
    ("load", "rate_file"): ("rate_columns", "rate_layout", "rate_time_format"),
}
_TIMING_KEYS = ("rate_start_s", "rate_speedup")


def require_effective_keys(table: Table, stored: Table, source: str) -> None:
    """`table` is valid and embedded. An empty path switches a file off, as a sweep may need."""
    for name, key in _FILE_KEYS:
        if url := table.get(name, {}).get(key):
            if get_keys_digest(url) not in (None, hash_keys(table, name, key)):
                raise _build_embedded_error(name, key, source)
        elif url is None:
            stored_values = _get_keys(stored, name, key, _TIMING_KEYS)
            for option, value in _get_keys(table, name, key, _TIMING_KEYS).items():
                if value != stored_values.get(option):
                    raise InputError(
                        f"{source}: {name}.{option} = {format_value(value)} has no effect; "
                        f"expected {name}.{key} too"
                    )


def require_embedded_keys(original: Table, table: Table, source: str) -> None:
    """Refuse overrides of how a file is read if `table` has only its embedded values."""
    for name, key in _FILE_KEYS:
        url = table[name][key] if has_key(table, name, key) else None
        is_kept = is_data_url(url) and has_key(original, name, key) and original[name][key] == url
        if is_kept and _get_keys(original, name, key) != _get_keys(table, name, key):
            raise _build_embedded_error(name, key, source)


def _build_embedded_error(name: str, key: str, source: str) -> InputError:
    return InputError(
        f"{source}: {name}.{key} is embedded, so a change of {', '.join(_FILE_KEYS[name, key])} "
        f"has no effect; expected the path of the CSV file in {name}.{key}"
    )


def _get_keys(table: Table, name: str, key: str, other_keys: tuple[str, ...] = ()) -> Table:
    """Return the keys that say how the file is read, unless they have their defaults."""
    default = LoadSpec() if name == "load" else NetworkSpec()
    values = {
        option: tuple(value) if isinstance(value, list) else value
        for option, value in sorted(table.get(name, {}).items())
        if option in (*_FILE_KEYS[name, key], *other_keys)
    }
    return {item: value for item, value in values.items() if value != getattr(default, item, value)}


def hash_keys(table: Table, name: str, key: str) -> str:
    return blake3(msgspec.json.encode(_get_keys(table, name, key))).hexdigest(4)


def has_key(table: Table, name: str, key: str) -> bool:
    return isinstance(table.get(name), dict) and key in table[name]
