# A rollback of the data and the signing record together (open)

**Found by** a model's review of signing-record.md, and its independent test of the operator's tools.

**Symptom.** Beside f Byzantine nodes, one such node forks the log. So does a false `--first-start` that no peer exposes.

**Why no protocol excludes it.** Take nodes A, B, C and Byzantine D.

1. In one execution, all lose power in state S, and C stays down. A, B and D behave correctly, so they must commit again.
2. In another, B is cut off from S on, while A, C and D commit a block. A's files are rolled back to S, C is cut off, and D
   presents its own state S.

A and B have the same files and receive the same messages in both, so they commit in the second too, beside the first block. A false
first start is the case in which S is the initial state. Only storage that cannot be rolled back, or more than 3f + 1 nodes, separates them.

**Failed attempt.** A node that found its own vote in a QC above its stored rounds stopped counting its own answer to its restart
query. That closed the case in which a peer with such a QC answers, but not the second execution, where none does. It also halted
a cluster for good that recovers today: one such node beside one lost disk, in `test_restored_node_signs_nothing_until_the_partition_heals`.

**Fixed part.** Directories of different times gave two histories, and no message. A node now compares each fetched chain and each
offered snapshot with its committed log. With a proof of a conflict it traces `commit_conflict`, and in a standing cluster it
exits with a message. A snapshot above its log in both round and height carries no such proof, and replaces that log.

**Tests.** `test_nodes_with_two_histories_report_the_conflict`. `test_rollback_of_both_beside_f_byzantine_nodes_keeps_agreement` is
expected to fail.
