# Restored hosts lost an acknowledged put, and `recover` dropped it

**Found by** a model that tested the operator's tools of 0.4.0.

**Symptom.** Two of three hosts returned to images, and acknowledged a put. When the third started with the longer history, `up` exited with
0, and a get certified that the key was absent. The stopped nodes advised replacing their disks, which had the last copies. On four nodes
the cluster halted, but `recover` kept the abandoned history, and listed no other.

**Cause.** Only the signers of the snapshot's QC stopped, and for n = 3f + 3 the others are a quorum. A node that installed the snapshot
deleted its log, and `recover` counted it for the abandoned history. It read no `conflict` file.

**Fix.** conflict-rule.md has the rule, which now runs in the deterministic node. Stopped nodes stop their peers, and a replaced log is kept.
If a disk has a finding, `recover` lists each history that does not link to the highest. A node with such a replaced log does not count for
the highest chain. It prints the command that keeps the history of the rolled-back nodes. No message advises replacing a disk.

**Rejected.** Choosing that history without the operator. Disks that were restored and have not run look the same, and there the highest chain is right.

**Tests.** `test_no_quorum_continues_once_the_voters_of_both_histories_have_met`, and `tests/standing/test_conflicts.py`.

**Cost.** See conflict-rule.md.
