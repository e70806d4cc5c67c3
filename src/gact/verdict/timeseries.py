"""Writes the per-second metrics of both arms, and the modes by node and time."""

import io
from pathlib import Path

import polars as pl

from gact.checks.metrics.advice import PARAMETER_NAMES
from gact.crypto.hashing import hash_bytes
from gact.durable_files import write_durably
from gact.errors import GactError
from gact.evidence.documents import Document, read_document, write_document
from gact.evidence.layout import MODES_FILE, TIMESERIES_FILE
from gact.runtime.workers.polars_calls import can_read_parquet
from gact.verdict.summary import ArmSummary

_DIGESTS_FILE = "series.json"
_SERIES_FILES = (TIMESERIES_FILE, MODES_FILE)
_MODES_SCHEMA = {"first_node": int, "last_node": int, "time_s": int, "advised_mode_fraction": float}


class SeriesDigests(Document, kw_only=True):
    digests: dict[str, str]  # by file name


def write_timeseries(directory: Path, advised: ArmSummary, control: ArmSummary | None) -> None:
    arms = {"advised": advised} | ({"control": control} if control else {})
    tables = {
        TIMESERIES_FILE: pl.concat(_tabulate_seconds(arm, item) for arm, item in arms.items()),
        MODES_FILE: pl.DataFrame(advised.mode_cells, _MODES_SCHEMA, orient="row"),
    }
    for name, table in tables.items():
        parquet = io.BytesIO()
        table.write_parquet(parquet)
        write_durably(directory / name, parquet.getvalue())
    write_document(directory / _DIGESTS_FILE, _hash_series(directory))


def has_intact_series(directory: Path) -> bool:
    """Return whether both files are as written. A flipped bit can abort the process in Polars."""
    path = directory / _DIGESTS_FILE
    try:
        if path.exists():
            return read_document(path, SeriesDigests) == _hash_series(directory)
    except (GactError, OSError):
        return False
    paths = [directory / name for name in _SERIES_FILES]
    # Beside a verdict of format version 1, they have no digests.
    return all(map(Path.exists, paths)) and can_read_parquet(*paths)


def _hash_series(directory: Path) -> SeriesDigests:
    return SeriesDigests(
        digests={name: hash_bytes((directory / name).read_bytes()).hex() for name in _SERIES_FILES}
    )


def _tabulate_seconds(arm: str, summary: ArmSummary) -> pl.DataFrame:
    advised_fraction = pl.col("advised_evaluation_count") / pl.col("evaluation_count")
    return pl.DataFrame(summary.series).select(
        pl.lit(arm).alias("arm"),
        pl.int_range(pl.len()).alias("time_s"),
        "offered_count",
        "acknowledged_count",
        *(
            pl.when(pl.col("offered_count") > 0)
            .then(pl.col(f"latency_{name}_us") / 1000)
            .alias(f"latency_{name}_ms")
            for name in ("p50", "p99", "p999")
        ),
        "block_count",
        "view_change_count",
        "applied_hint_count",
        "rejected_hint_count",
        "mode_switch_count",
        advised_mode_fraction=advised_fraction.fill_nan(None).forward_fill().fill_null(0),
        **{
            name: pl.when(pl.col("evaluation_count") > 0).then(name).forward_fill()
            for name in PARAMETER_NAMES
        },
    )
