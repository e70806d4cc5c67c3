"""The columns of a session's cursor over its offered requests, as a row of int64."""

(
    ROWS,  # the address of the current chunk's request rows
    POSITION,  # of the next request among them
    COUNT,  # 0 after the last chunk
    # The session signs no further request while its unacknowledged ones reach either limit.
    WINDOW_BYTES,
    WINDOW_COUNT,
    WIDTH,
) = range(6)
