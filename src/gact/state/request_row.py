"""The columns of a request's row of int64. A digest takes four."""

(
    SESSION,
    STAMP,
    SEQUENCE,
    OWNER_NONCE,
    COMMAND_COUNT,  # 0 in the row of a malformed request, which has no other content either
    SIZE_BYTES,
    KEY_BYTES,
    VALUE_BYTES,
    # The addresses of the columns of `Commands`.
    KEY_LENGTHS,
    VALUE_LENGTHS,
    KEYS,
    VALUES,
    TOKEN,  # the signature, if it is modelled
    GET_COUNT,
    # Only the load generator sets and reads these two, and no signature covers them.
    SCHEDULED_US,  # of the middle command
    DUE_US,
) = range(16)
PREVIOUS_DIGEST, DIGEST, WIDTH = 16, 20, 24
