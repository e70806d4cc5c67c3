import pytest

from tests.runtime.sim.runs import run_and_check


@pytest.mark.xfail(reason="the timeout grows too slowly for rounds of nearly its largest value")
def test_first_commit_meets_the_deadline_if_a_round_takes_nearly_the_largest_timeout(tmp_path):
    """A round has four fsyncs, so it takes 5.2 to 5.7 of 6 s."""
    disk = {"fsync_p50_ms": 1300, "fsync_p99_ms": 1365, "fsync_p999_ms": 1430}
    run = run_and_check(
        tmp_path, seed=1910, duration_s=100, cluster={"node_count": 4}, hardware={"disk": disk}
    )
    assert run.promises["progress"].status == "pass"
