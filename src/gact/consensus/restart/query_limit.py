"""A token bucket per member for the queries of the restart protocol.

`sync_server` limits the queries for blocks and chunks by their bytes, and `payload_server` answers
a member once per round.
"""

from gact.core.environment import Table
from gact.core.local import get_maximum
from gact.replication.replica import Replica

BURST_QUERY_COUNT = 16
QUERIES_PER_RESEND_INTERVAL = 4  # a correct member sends at most two

_REFILL_TIMES = Table("query_refill_us")  # when the member's bucket is full again


def admit_query(replica: Replica) -> bool:
    """Take a token from the sender's bucket; return False if it is empty."""
    environment = replica.environment
    cost_us = replica.config.resend_interval_us // QUERIES_PER_RESEND_INTERVAL
    refill_us = environment.load_value(_REFILL_TIMES, environment.sender)
    refill_us = get_maximum(refill_us, environment.now_us) + cost_us
    if refill_us > environment.now_us + BURST_QUERY_COUNT * cost_us:
        return False
    environment.store_value(_REFILL_TIMES, environment.sender, refill_us)
    return True
