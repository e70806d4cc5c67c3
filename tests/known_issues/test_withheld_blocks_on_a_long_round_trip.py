import pytest

from tests.faults.test_catch_up import load_case, measure_max_commit_gap_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow start outlasts the timeout")
def test_withheld_blocks_halt_commits_for_under_30_s_on_a_long_round_trip_with_cubic(tmp_path):
    for seed in (8, 11):
        spec = load_case("withholder-long-round-trip", seed=seed)
        assert measure_max_commit_gap_s(spec, tmp_path / str(seed)) < 30
