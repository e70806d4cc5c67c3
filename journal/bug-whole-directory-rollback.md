# A rollback of the data and the signing record together (open)

**Found by** a model's review of signing-record.md, and its independent test of the operator's tools.

**Symptom.** Beside f Byzantine nodes, one such node forks the log. So does a false `--first-start` that no peer exposes.

**Why no protocol excludes it.** Take nodes A, B, C and Byzantine D.

1. In one execution, all lose power in state S, and C stays down. A, B and D behave correctly, so they must commit again.
2. In another, B is cut off from S on, while A, C and D commit a block. A's files are rolled back to S, C is cut off, and D
   presents its own state S.

A and B have the same files and receive the same messages in both, so they commit in the second too, beside the first block. A false
first start is the case in which S is the initial state. Only storage that cannot be rolled back, or more than 3f + 1 nodes, separates them.

**Not built.** A node could abstain when a peer shows its signature above its stored rounds. That peer's answer already makes it
abstain through the view after that certificate, and in the second execution no such peer answers.

**Test.** `test_rollback_of_both_beside_f_byzantine_nodes_keeps_agreement` is expected to fail.
