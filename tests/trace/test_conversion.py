from gact.evidence.entries import Observation
from gact.spec.comparisons import INTEGER_OPERANDS, LIST_OPERANDS


def test_trace_holds_every_observation_field_that_a_forbid_rule_can_read():
    operands = [name.split(".") for name in (*INTEGER_OPERANDS, *LIST_OPERANDS)]
    traced = {*Observation.__struct_fields__, "node", "time_us", "previous_round_us"}
    traced |= {"backlog_count", "oldest_pending_age_us"}
    traced -= {"trigger", "is_timeout_forced", "previous_block_bytes", "was_previous_block_full"}
    traced -= {"has_failed_view_block", "block_round", "is_block_advised"}
    traced -= {"block_session_counts", "block_wait_counts", "was_abstaining"}
    assert {name for owner, name in operands if owner == "observation"} == traced
