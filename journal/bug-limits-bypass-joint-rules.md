# A limit turned a legal hint into forbidden values

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** A rule rejected a timeout of 2,000 ms with a batch limit of 65,536. A hint with 6,000 ms was accepted, a limit withheld its
timeout, and the forbidden pair was in force in up to 117 of 217 evaluations. `envelope` passed.

**Cause.** Each limit changes one field, and neither the rules nor their checkers saw the result.

**Fix.** If a limit changes a number, all rules judge the hint again with the numbers in force. A match withholds the whole hint, as
the limit `limited-hint-forbidden`. The checkers do the same for runs with the feature `limited-hint-rules`. A test of that fix bypassed
`3 not in hint.peers` through `peer-slots`, so the peers in force are judged too. `leader_order` is not: any entry can be the nominee.

**Rejected.** Treating a withheld number as omitted: a comparison with an omitted field is false, so operators' rules would not match.

**Test.** `tests/defects/test_limited_hints.py`

**Cost.** A rule that matches the baseline's own value withholds the hint's other fields whenever a limit restores that value.
