"""The columns of a session's row of int64 in a client."""

(
    GROUP,  # of its `Submit` messages; NOT_OWNED for another process's session
    OPEN_COUNT,  # of its unacknowledged requests
    OPEN_BYTES,
    AWAITED_COUNT,  # of its acknowledged requests whose results are missing
    IS_HEAD_OWN,  # this process has signed the committed head
    # The state of delivery.
    LIMIT_BYTES,  # how much of the backlog one leader is sent
    UNSOLICITED_BYTES,  # how much of that it is sent without a grant
    HAS_UNSENT,  # a request may have become sendable
    HAS_NEW_LEADER,  # which does not know of this session yet
    SENT_COUNT,  # of the open requests, to the current leader
    OFFERED_COUNT,  # of the open requests, sent or offered to the current leader
    AHEAD_COUNT,  # of the open requests, sent to the next baseline leader before its view
    NOMINEE_COUNT,  # likewise, to the nominee for that view
    WAITING_VIEW,  # of the last acknowledgement, or of the first request after it
    WAITING_US,  # likewise
    RESUME_US,  # NEVER unless sending is suspended
    LINK_FREE_US,  # when the submitted requests have left, at the declared bandwidth
    REFUSED_SEQUENCE,  # the lowest since the last acknowledgement, redirect or retry
    RETRY_US,
    BACKOFF_US,  # added to the retry interval; each acknowledgement halves it
    PAYLOAD_RETRY_US,  # an earlier retry gives no rotating node a copy
    RETRY_ROUND,  # the tracker's `progress_round` at the last retry
    COPY_COUNT,  # the rotating nodes that the last retry went to
    RESULT_RETRY_US,
    RESULT_RETRY_ROUND,
    RESULT_QUERY_COUNT,
    OVERDUE_SEQUENCE,  # the head at the first query for the oldest awaited result
    WIDTH,
) = range(28)

AHEAD_COUNTS = slice(AHEAD_COUNT, NOMINEE_COUNT + 1)
NOT_OWNED = -1
OUTCOME_WIDTH = 5  # see `OutcomeListener.handle_acknowledgements`
