# `up --spec` rewrote the copy of a running advisor of 0.2.0

**Found by** a model's independent test of the operator's tools.

**Symptom.** With unchanged files, the advisor ended as `changed`, and the nodes fell back.

**Cause.** An index of format 2 has the same digest as one of format 3, but is not equal to it, so the copy counted as damaged.

**Fix.** A copy is intact if its digest and its files match.

**Cost.** Such a copy keeps format 2's check of `read_paths`, as it does under a plain `up`.

**Test.** `test_intact_copy_of_format_2_is_not_rewritten_below_its_advisor`.
