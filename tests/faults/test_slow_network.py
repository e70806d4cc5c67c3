"""The timeout grows fast enough for the progress deadline if a round needs most of its cap."""

import pytest

from gact.evidence.manifest import read_manifest
from gact.experiment.runner import run_experiment
from gact.runtime.drain import get_stop_time_us
from gact.spec.loading import build_experiment
from tests.support.trace_rows import iterate_commits


@pytest.mark.parametrize("byzantine", [[], [{"behavior": "silent", "nodes": "f"}]])
def test_progress_holds_if_the_round_trip_exceeds_the_base_timeout(tmp_path, byzantine):
    spec = build_experiment(
        {
            "duration_s": 120,
            "drain_timeout_s": 120,
            "cluster": {"node_count": 10},
            "network": {"round_trip_ms": [[3500]], "congestion_control": "none"},
            "load": {"rate_per_s": 20},
            "byzantine": byzantine,
        }
    )
    verdict = run_experiment(spec, tmp_path, runtime="sim", control=False)
    # Two timeouts are shorter than the round trip. Certified rounds then lengthen the timeout.
    view_change_count = verdict.advised.view_change_count
    assert view_change_count >= 3 if byzantine else view_change_count == 2
    assert verdict.advised.max_commit_gap_ms <= verdict.progress_deadline_ms
    assert not verdict.has_failed_promise
    assert verdict.advised.acknowledged_count == verdict.advised.offered_count
    # With silent leaders the run may end between two commits, but only after it has drained.
    assert verdict.promises["progress"].status == "pass" or byzantine
    manifest = read_manifest(tmp_path / "advised")
    assert manifest.end_us < get_stop_time_us(spec)
    commits = iterate_commits(tmp_path / "advised", manifest)
    heights = {node: block.header.height for node, block, _ in commits}
    correct_nodes = set(range(spec.cluster.node_count)).difference(spec.list_byzantine_nodes())
    assert min(heights[node] for node in correct_nodes) >= max(heights.values()) - 1
