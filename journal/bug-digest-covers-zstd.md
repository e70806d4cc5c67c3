# The trace digest covered Zstandard's output

**Found by** a model's review of the fix in bug-untraced-hints.md.

**Symptom.** With other output from the compressor, as another version may give, a run with excess hints had another
trace digest, so its replay would fail.

**Cause.** `excess_packs` were Zstandard frames inside the records. Their size also decided which lines got a row.

**Fix.** A pack stores each line's difference from the previous one, which the format itself defines. Hashing the
unpacked text instead would not have been enough, because of the size.

**Test.** `test_trace_digest_does_not_depend_on_the_output_of_zstandard` in tests/advisors/test_hint_counts.py.

**Cost.** Lines that differ at both ends pack worse. The trace's frames are still compressed.
