from gact.replication import result_limit
from tests.runtime.sim.runs import run_and_check

LARGE_READS = {
    "duration_s": 1,
    "advisor": {"kind": "none"},
    "load": {
        "rate_per_s": 4000,
        "command_size_bytes": 100_000,
        "read_fraction": 1.0,
        "key_count": 2,
        "preload_keys": True,
    },
}


def test_block_with_too_many_read_results_fails_validity(tmp_path, monkeypatch):
    promises = run_and_check(tmp_path / "correct", **LARGE_READS).promises
    assert promises["validity"].status == promises["trace"].status == "pass"
    monkeypatch.setattr(result_limit, "MAX_BLOCK_RESULT_BYTES", 1 << 40)
    result = run_and_check(tmp_path / "defective", **LARGE_READS).promises["validity"]
    assert "the read results have" in result.violations[0]
