"""The columns of a session's subscription at a node, as a row of int64."""

(
    LAST_VIEW,  # 0: it has none
    KNOWN_VIEW,
    SUBMITTED_SEQUENCE,
    ACKNOWLEDGED_SEQUENCE,
    REPORTED_SEQUENCE,  # results up to here were sent, or certified before the subscription
    GROUP,
    FORWARDING,  # as in a submit; 0 without a subscription
    WIDTH,
) = range(8)

REPLY_WIDTH = 5
"""What is due to a session: its group, itself, whether its head is due, the first sequence whose
results are due or else 0, and whether the view is due.
"""
