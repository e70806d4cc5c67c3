"""Replaces the paths of an experiment's data files with their content."""

import csv
import gzip
import logging
import zlib
from collections.abc import Callable, Hashable
from contextlib import suppress
from functools import lru_cache
from io import TextIOWrapper
from json import detect_encoding
from pathlib import Path

from blake3 import blake3
from msgspec import Struct

from gact.errors import InputError
from gact.spec.data import tables
from gact.spec.data.keys import has_key, hash_keys
from gact.spec.data.node_file import read_node_table
from gact.spec.data.rate_file import read_rate_trace
from gact.spec.data.round_trip_file import RoundTripOptions, read_round_trips
from gact.spec.data.urls import abbreviate_data_url, encode_data_url, is_data_url
from gact.spec.experiment import ExperimentSpec
from gact.spec.load import LoadSpec
from gact.spec.node_table import decode_node_table
from gact.spec.schema import Table, convert_table

_Reader = Callable[..., tuple[object, str]]
_logger = logging.getLogger(__name__)


class _FileKeys(Struct, frozen=True):
    network: RoundTripOptions


def embed_data_files(table: Table, source: str, base_directory: Path) -> Table:
    """Return a copy of the experiment's `table`. Raise InputError for an invalid data file."""
    table = dict(table)

    def embed_file(name: str, key: str, read: _Reader, *options: Hashable) -> None:
        if table[name][key] and not is_data_url(table[name][key]):
            path = base_directory / table[name][key]
            result = _read_file(path, read, options, hash_keys(table, name, key))
            if not is_data_url(result):
                raise InputError(f"{source}: {name}.{key}: {str(path)[:1000]}: {result}")
            table[name] = table[name] | {key: result}

    if has_key(table, "network", "round_trip_file"):
        network = convert_table(table, _FileKeys, source).network
        if network.round_trip_file and "round_trip_ms" in table["network"]:
            raise InputError(
                f"{source}: network has round_trip_file and round_trip_ms; expected one"
            )
        embed_file("network", "round_trip_file", read_round_trips, network)
    if has_key(table, "network", "node_file") and isinstance(table["network"]["node_file"], str):
        embed_file("network", "node_file", read_node_table)
        with suppress(ValueError, TypeError):  # the validation of `table` reports these
            if node_count := decode_node_table(table["network"]["node_file"]).node_count:
                table["cluster"] = {"node_count": node_count} | table.get("cluster", {})
    if has_key(table, "load", "rate_file"):
        load = convert_table(table["load"], LoadSpec, f"{source}: load")
        options = load.rate_columns, load.rate_layout, load.rate_time_format
        embed_file("load", "rate_file", read_rate_trace, *options)
    return table


def abbreviate_data(spec: ExperimentSpec, text: str) -> str:
    """Replace the embedded data of `spec` in `text` with its digest, for people to read."""
    for url in spec.list_data_urls():
        text = text.replace(url, abbreviate_data_url(url))
    return text


def _read_file(path: Path, read: _Reader, options: tuple[Hashable, ...], keys_digest: str) -> str:
    """Return a data URL, or an error message."""
    try:
        if not path.is_file():
            return "no such file; expected a CSV file"
        return _parse_file(path, blake3().update_mmap(path).digest(), read, options, keys_digest)
    except (OSError, EOFError, zlib.error, csv.Error) as error:
        return f"{getattr(error, 'strerror', None) or error}; expected a readable CSV file"


@lru_cache(64)  # the experiments of a campaign share their files, and those files' errors
def _parse_file(
    path: Path, digest: bytes, read: _Reader, options: tuple[Hashable, ...], keys_digest: str
) -> str:
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
        # Only the cells that are used have to be valid text.
        text = TextIOWrapper(file, detect_encoding(file.peek(4)), errors="replace")
        try:
            value, description = read(tables.Table(text), *options)
        except ValueError as error:
            return str(error)
    _logger.info("%s: read %s", path, description)
    return encode_data_url(value, keys_digest)
