"""Builds and inspects small live experiments."""

from gact.checks.run import check_run
from gact.evidence.entries import Start
from gact.evidence.reader import iterate_segments
from gact.spec.loading import build_experiment


def build_fast_spec(duration_s, **tables):
    cluster = {
        "min_round_interval_ms": 100,
        "base_timeout_ms": 800,
        "snapshot_interval_block_count": 8,
    }
    load = {"rate_per_s": 500, "key_count": 100, "session_count": 2}
    table = {
        "duration_s": duration_s,
        "cluster": cluster,
        "load": load,
        "advisor": {"kind": "none"},
    }
    return build_experiment(table | tables)


def assert_promises_pass(run_directory):
    promises = check_run(run_directory).promises
    assert [promise for promise in promises.values() if promise.status == "fail"] == []
    assert {promises[name].status for name in ("agreement", "validity", "durability")} == {"pass"}


def list_event_nodes(run_directory, kind):
    return sorted(
        node
        for segment in iterate_segments(run_directory)
        for node in segment.nodes[segment.find_event_rows(kind)].tolist()
    )


def list_starts(run_directory, node):
    return [
        start
        for segment in iterate_segments(run_directory)
        for start_node, start, _ in segment.iterate_records(segment.find_rows(Start))
        if start_node == node
    ]
