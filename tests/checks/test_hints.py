"""The checkers' reading of hints against the guard's. Any difference would be a false failure."""

import msgspec
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from gact.checks.findings import Findings
from gact.checks.guard.hint_ages import HintAgeChecker
from gact.checks.guard.hints import parse_hint
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.evidence.manifest import Manifest
from gact.evidence.reader import iterate_segments
from gact.guard.hints import Hint, decode_hint
from gact.guard.policy import build_policy
from gact.runtime.protocol import describe_protocol
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.trace.archive import ArchiveRecorder
from tests.guard.builders import Guard
from tests.support.mutations import EDITS, apply_edits
from tests.trace.builders import build_node_observation

INTEGERS = [str(value) for value in (0, 7, -1, 2**31, 2**63 - 1, 2**63, -(2**63), -(2**63) - 1)]
OTHERS = ["null", "true", "-0", "1.0", "1e2", "NaN", "{}", '"all"', r'"\ud800"', r'"\ud83d\ude00"']
SCALARS = st.sampled_from(INTEGERS + OTHERS)
VALUES = SCALARS | st.lists(SCALARS, max_size=2).map(lambda items: f"[{','.join(items)}]")
FIELDS = st.lists(
    st.tuples(st.sampled_from([*Hint.__struct_fields__, "other"]), VALUES), max_size=3
)


@settings(max_examples=1000)
@given(FIELDS, st.sampled_from(["utf-8"] * 6 + ["utf-8-sig", "utf-16"]), st.just([]) | EDITS)
def test_both_decoders_accept_the_same_hints(fields, encoding, edits):
    text = ",".join(f'"{name}":{value}' for name, value in [("observed_round", "1"), *fields])
    raw = apply_edits(f"{{{text}}}".encode(encoding), edits)
    parsed = parse_hint(raw)
    assert (msgspec.convert(parsed, Hint) if parsed else None) == decode_hint(raw).hint


# Per evaluation: the node, the time and the rounds since its previous one, each hint's lag in
# rounds, and whether the node restarts.
EVALUATIONS = st.lists(
    st.tuples(
        st.integers(0, 1),
        st.sampled_from([0, 1, 400_000, 800_000]),
        st.integers(0, 2),
        st.lists(st.integers(-1, 9), max_size=2),
        st.sampled_from([False] * 9 + [True]),
    ),
    max_size=25,
)


@settings(max_examples=200, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(EVALUATIONS, st.integers(1, 30))
@example([(0, 1, 1, [7, 8], False)] * 12, 1)
def test_checker_agrees_with_the_guard_on_late_hints(tmp_path, evaluations, segment_size):
    spec = ExperimentSpec()
    policy = build_policy(spec.guard, build_cluster_config(spec))
    recorder = ArchiveRecorder(tmp_path, 4, segment_size)
    guards, rounds, time_us = {}, {}, 0
    for node, elapsed_us, round_count, lags, is_restart in evaluations:
        time_us, trigger = time_us + elapsed_us, "qc"
        if is_restart or node not in guards:
            guards[node], rounds[node], trigger = Guard(policy, node), 3, "start"
        rounds[node] += round_count
        for lag in lags:
            raw = b'{"observed_round": %d}' % (rounds[node] - lag)
            guards[node].deliver_hint(time_us, decode_hint(raw))
        observation = build_node_observation(node, time_us, trigger=trigger, round=rounds[node])
        recorder.record_decision(node, guards[node].evaluate(observation))
    manifest = Manifest(
        runtime="sim", spec=spec, end_us=0, trace=recorder.close(), protocol=describe_protocol(spec)
    )

    findings, state = Findings(), DecisionState(4)
    checker = HintAgeChecker(manifest, findings)
    for segment in iterate_segments(tmp_path):
        checker.check_decisions(Decisions(segment, state))
    assert findings.build_result().violations == ()
