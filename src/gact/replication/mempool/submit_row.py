"""The columns of a `Submit` as a row of int64."""

(
    SESSION,
    NODE,  # the destination
    SIZE_BYTES,  # of its requests
    FIRST_REQUEST,  # an index into a table of requests
    REQUEST_COUNT,
    VIEW,
    ACKNOWLEDGED_SEQUENCE,
    OVERDUE_RESULT_SEQUENCE,
    GROUP,
    SHOULD_SEND_RESULTS,
    OFFERED_SEQUENCE,
    OFFERED_BYTES,
    MAX_OFFERED_BYTES,
    WAITING_VIEW,
    ENDS_UPLOAD,
    KNOWN_ACTIVE_COUNT,
    IS_CONTINUATION,
    WIDTH,
) = range(18)

AHEAD = 2  # the value of IS_CONTINUATION in a submit to the next leader

# Flags of several submits.
HAS_QUERIES = 1  # one names an overdue result
HAS_OFFERS = 2  # one offers or ends an upload
