"""The columns of a `SessionHead` as a row of int64. A digest takes four."""

SESSION, SEQUENCE, DIGEST, WIDTH = 0, 1, 2, 6
SPAN_WIDTH = 8  # see `iterate_spans`
