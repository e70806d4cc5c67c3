# Two forms of a round-trip file gave another topology

**Found by** a model's independent test of the laboratory tools.

**Symptom.** With `round_trip_fill`, a space-aligned matrix with a blank diagonal had its rows shifted left. With
`round_trip_columns`, a list without a header and with times such as `200 ms` lost its first pair. Neither gave a message.

**Cause.** Spaces do not delimit an empty cell, and short rows were padded on the right. Only the error for a missing
time stopped that, and `round_trip_fill` or a subset in `regions` avoided it. The header detection did not know "ms".

**Fix.** Between spaces, a short row is an error that asks for `-`, unless all rows form a lower triangle. A `-` at the
end of most rows no longer defeats the detection of the delimiter. A number with "ms" is a value, and a first pair with a
missing time keeps its regions and their order.

**Not chosen.** Assigning cells by character position: a blank cell and a ragged row look alike unless the file is aligned.

**Test.** `test_empty_cell_between_spaces_is_rejected`, `test_unambiguous_matrix_with_spaces_is_read` and
`test_first_pair_is_not_a_header`.

**Cost.** A space-delimited matrix that lacks only the last cells of some rows now needs `-` there too.
