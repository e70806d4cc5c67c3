"""Exports decision rows as Parquet, in bounded memory."""

from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, BinaryIO

import msgspec
import polars as pl

from gact.system import open_utf8_alias
from gact.trace.queries import DecisionRow

_BATCH_ROW_COUNT = 100_000
_COLUMN_TYPES: dict[object, Any] = {
    int: pl.Int64,
    int | None: pl.Int64,
    bool: pl.Boolean,
    str: pl.String,
    str | None: pl.String,
    Any: pl.String,
    tuple[str, ...]: pl.List(pl.String),
    tuple[int, ...]: pl.List(pl.Int64),
}


def write_decision_rows(rows: Iterator[DecisionRow], output: BinaryIO) -> None:
    """The column `hint` holds JSON text, or the raw text of a malformed hint."""
    schema = {
        field.name: _COLUMN_TYPES[field.type] for field in msgspec.structs.fields(DecisionRow)
    }
    with TemporaryDirectory() as name, open_utf8_alias(name) as directory:
        paths = [Path(directory, "0.parquet")]
        pl.DataFrame(schema=schema).write_parquet(paths[0])
        while batch := list(islice(rows, _BATCH_ROW_COUNT)):
            for row in batch:
                if isinstance(row.hint, dict):
                    row.hint = msgspec.json.encode(row.hint).decode()
            paths.append(Path(directory, f"{len(paths)}.parquet"))
            lines = msgspec.json.Encoder().encode_lines(batch)
            pl.read_ndjson(lines, schema=schema).write_parquet(paths[-1])
        pl.scan_parquet(paths, glob=False).sink_parquet(output)
