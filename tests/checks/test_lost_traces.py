"""A lost trace is no evidence of a lost command."""

import pytest

from gact.evidence.entries import NO_JOURNAL, LostTail, RecordedOutcome
from tests.checks.test_promises import evidence, recorded_run  # noqa: F401


def test_no_promise_fails_if_all_traces_are_lost(evidence):  # noqa: F811
    evidence.records = {node: [[LostTail(), NO_JOURNAL]] for node in range(4)}
    evidence.assert_failures()
    assert evidence.check_promises()["durability"].status == "not_checked"


@pytest.mark.parametrize(("lost_count", "expected"), [(2, "fail"), (3, "not_checked")])
def test_command_above_the_log_is_lost_unless_a_quorum_lost_its_records(
    evidence,  # noqa: F811
    lost_count,
    expected,
):
    for node, records in evidence.records.items():
        # A truncation within the records of one guard decision would damage the trace.
        index = evidence.find_index(node, RecordedOutcome, after_s=5) + 1
        records[index:] = [[LostTail(), 0]] * (node < lost_count)
    promises = evidence.check_promises()
    assert promises["trace"].status == "pass"
    assert promises["durability"].status == expected
