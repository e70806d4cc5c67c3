"""The rows of a finished run's trace."""

from gact.evidence.reader import iterate_segments
from gact.trace.queries import select_commits, select_decision_rows


def iterate_decision_rows(
    run_directory, manifest, node=None, rounds=None, time_range_us=None, verdict=None
):
    segments = iterate_segments(run_directory, manifest.trace, time_range_us)
    guard_level = manifest.spec.guard.level
    return select_decision_rows(segments, guard_level, node, rounds, time_range_us, verdict)


def iterate_commits(run_directory, manifest, node=None):
    segments = iterate_segments(run_directory, manifest.trace)
    for row_node, entry, time_us, _ in select_commits(segments, node):
        yield row_node, entry, time_us
