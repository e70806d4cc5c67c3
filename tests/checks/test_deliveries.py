"""The delivery checker against the real guard's mailbox."""

from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from gact.checks.findings import Findings
from gact.checks.guard.deliveries import DeliveryChecker
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.evidence.reader import iterate_segments
from gact.guard.hints import decode_hint, encode_omission
from gact.guard.policy import build_policy
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.guard import GuardSpec
from gact.trace.archive import ArchiveRecorder
from tests.guard.builders import Guard
from tests.trace.builders import build_node_observation

SPEC = ExperimentSpec(guard=GuardSpec(max_hint_count=3))
NODES = range(2)
# Per evaluation: the node, and the (delay, content) of each hint that is delivered before it.
CONTENTS = st.sampled_from([b"a", b"b" * 300, encode_omission(24)])
HINTS = st.lists(st.tuples(st.integers(0, 3), CONTENTS), max_size=5)
EVALUATIONS = st.lists(st.tuples(st.sampled_from(NODES), HINTS), max_size=12)


@settings(max_examples=300, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(EVALUATIONS, st.integers(1, 8), st.none() | st.integers(0, 12))
@example([(1, [(1, b"a"), (2, b"a")]), (1, [(0, b"a"), (3, b"a")])], 1, None)
def test_fails_if_and_only_if_the_guard_loses_a_hint(
    tmp_path, evaluations, segment_size, lost_index
):
    policy = build_policy(SPEC.guard, build_cluster_config(SPEC))
    guards = [Guard(policy, node) for node in NODES]
    recorder, hint_count = ArchiveRecorder(tmp_path, 4, segment_size), 0
    draining = [(node, []) for _ in range(4) for node in NODES]
    for time_us, (node, hints) in enumerate(evaluations + draining):
        for delay_us, raw in hints:
            recorder.record_delivery(node, time_us + delay_us, decode_hint(raw))
            if hint_count != lost_index:
                guards[node].deliver_hint(time_us + delay_us, decode_hint(raw))
            hint_count += 1
        recorder.record_decision(node, guards[node].evaluate(build_node_observation(node, time_us)))
    recorder.close()

    findings = Findings()
    checker = DeliveryChecker(SPEC, findings)
    for segment in iterate_segments(tmp_path):
        checker.check_decisions(Decisions(segment, DecisionState(4)))
    is_lost = lost_index is not None and lost_index < hint_count
    assert (findings.build_result().status == "fail") == is_lost
