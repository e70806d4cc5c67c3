"""The columns of a key's row of int64. They share a cache line, because a command uses them all."""

(
    TAG,
    KEY_RANGE,  # the key's end among all keys << KEY_LENGTH_BITS | its length
    # A positive location is an address in a request. Any other is the negated offset in the
    # snapshot's value column.
    VALUE_LOCATION,
    VALUE_LENGTH,
    WIDTH,
) = range(5)
KEY_LENGTH_BITS = 16
