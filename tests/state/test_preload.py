from collections import Counter

import pytest

from gact.checks.run import check_run
from gact.core.config import Preload
from gact.experiment.runtimes import execute_run
from gact.spec.loading import build_experiment
from gact.state.columns import read_commands
from gact.state.commands import Commands
from gact.state.machine import create_genesis_state
from gact.state.preload import build_preload_columns, iterate_preload_puts
from gact.state.requests import NO_REQUESTS
from gact.state.snapshots import decode_columns
from tests.support.tables import EXACT, build_request

PRELOAD = Preload(5000, ((1, 3), (1001, 1)))
LOAD = {"rate_per_s": 300, "preload_keys": True, "read_fraction": 0.8, "key_zipf_exponent": 0}


def test_snapshot_holds_the_preloaded_values_and_later_puts():
    expected = dict(row for puts in iterate_preload_puts(PRELOAD) for row in read_commands(puts))
    assert Counter(map(len, expected.values())) == pytest.approx({1: 3750, 1001: 1250}, abs=3)
    assert list(expected) == [key.to_bytes(8, "little") for key in range(5000)]
    requests = EXACT.tabulate_requests([build_request(0, 1, [(bytes(8), b"new")])])
    state = create_genesis_state(EXACT, 1, 1 << 30, 2, PRELOAD).execute(b"first", requests)
    snapshot = state.execute(b"second", NO_REQUESTS).snapshot
    assert state.execute(b"second", NO_REQUESTS).snapshot == snapshot  # from a rebuilt table
    columns = decode_columns(snapshot)
    values = b"".join(columns.value_chunks)
    stored = Commands(columns.key_lengths, columns.value_lengths, columns.keys, values)
    assert dict(read_commands(stored)) == expected | {bytes(8): b"new"}


def test_validity_fails_if_the_nodes_lack_preloaded_keys(monkeypatch, tmp_path):
    columns = build_preload_columns(Preload(50_000, ((56, 1),)))
    monkeypatch.setattr("gact.state.machine.build_preload_columns", lambda _: columns)
    execute_run(build_experiment({"duration_s": 2, "load": LOAD}), tmp_path / "run", "sim")
    assert check_run(tmp_path / "run").promises["validity"].status == "fail"
