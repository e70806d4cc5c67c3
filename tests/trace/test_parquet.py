import io
import os
import tempfile

import polars as pl

from gact.trace.parquet import write_decision_rows


def test_temporary_directory_need_not_be_utf8(tmp_path, monkeypatch):
    (directory := tmp_path / os.fsdecode(b"caf\xe9")).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    write_decision_rows(iter([]), output := io.BytesIO())
    assert "hint" in pl.read_parquet(output.getvalue()).columns
