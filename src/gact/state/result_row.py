"""The columns of a result entry's row of int64. A digest takes four."""

(
    SESSION,
    FIRST_SEQUENCE,
    LAST_SEQUENCE,
    PREVIOUS_SEQUENCE,  # the last of the session's previous entry; 0 if there is none
    # The entry's parts of the table's three columns. All are 0 if only its digest is given.
    REQUEST_COUNT,
    RESULT_COUNT,
    VALUE_BYTES,
) = range(7)
REQUEST_DIGEST = 7  # of the last request
DIGEST = 11  # of the entry
PREVIOUS_CHAIN, CHAIN = 15, 19  # the digest of the session's chain before and after the entry
WIDTH = 23
