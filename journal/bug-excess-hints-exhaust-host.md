# Excess hints with changing `nodes` exhausted the host

Found by a model's independent test of the advice. It was a regression from the fix in bug-untraced-hints.md.

**Symptom.** At 1,000 nodes, answers of 16,000 hints that alternate between two node sets took 1,407 MiB and 38 s of CPU per simulated
second.

**Cause.** `ExcessLines` merged only consecutive lines with the same nodes, and then built a tuple per line and node.

**Fix.** It stores each distinct row of copy counts once, groups the nodes by their columns, and ignores further lines at a node that has
more than one record can hold. The same run takes 215 MiB and 9 s.

**Test.** `tests/advisors/calls/test_excess.py`

**Cost.** None known. If every node gets different lines, each still needs a compression of its own, of at most 256 KiB.
