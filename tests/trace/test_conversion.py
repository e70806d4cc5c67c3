from msgspec.structs import replace

from gact.evidence.entries import Observation, RequestSpan
from gact.spec.comparisons import INTEGER_OPERANDS, LIST_OPERANDS
from gact.state.columns import build_commands
from gact.state.commands import Request
from gact.trace.conversion import merge_requests


def test_only_requests_that_form_a_hash_chain_share_a_span():
    first = Request(0, 1, bytes(32), 0, build_commands([(b"key", b"value"), (b"key", None)]), b"")
    second = replace(first, sequence=2, previous_digest=first.digest)
    assert merge_requests([first, second]) == (RequestSpan(0, 1, 2, 4, second.digest),)
    altered = replace(first, commands=build_commands([(b"key", b"forged")]))
    for requests in ([altered, second], [first, first], [second, first]):
        assert len(merge_requests(requests)) == 2


def test_trace_holds_every_observation_field_that_a_forbid_rule_can_read():
    operands = [name.split(".") for name in (*INTEGER_OPERANDS, *LIST_OPERANDS)]
    traced = {*Observation.__struct_fields__, "node", "time_us", "previous_round_us"}
    traced |= {"backlog_count", "oldest_pending_age_us"}
    traced -= {"trigger", "is_timeout_forced", "previous_block_bytes", "was_previous_block_full"}
    traced -= {"has_failed_view_block", "block_round", "is_block_advised"}
    traced -= {"block_session_counts", "block_wait_counts"}
    assert {name for owner, name in operands if owner == "observation"} == traced
