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
    FORWARDING,
    WIDTH,
) = range(19)

# The values of FORWARDING, other than 0.
FORWARD = 1  # the node passes the session's requests on to the leaders
HOME = 2  # it does so, and the session needs no redirects

# Flags of several submits.
HAS_QUERIES = 1  # one names an overdue result
HAS_OFFERS = 2  # one offers or ends an upload
HAS_FORWARDING = 4
