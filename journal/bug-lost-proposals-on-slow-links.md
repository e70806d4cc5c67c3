# Nodes on slow links await proposals that do not arrive

**Found by** a model's independent test of catch-up, in the simulator.

**Symptom.** 49 of 150 nodes restart with empty disks behind 4 Mbit/s, under a load of 30% of that. Most install the snapshot after 30 to
45 s, near what the link allows, but 100 s after the restart the catch-up has not ended. The cluster commits meanwhile.

**Cause.** On a slow link, a node [postpones the query](bug-queued-proposals-fetched-again.md) for a missing proposal, which may be queued on
that link. A traced node fetched nothing for 36 s while it lacked a block. The slow nodes also lead and relay, so the proposal was
probably late or lost at the sender. A block that is fetched only for its QC also counts as a duplicate, and lengthens the wait.

**Failed attempt.** Fetching such a block's child instead lowered the longest lag only from 76 to 71 s.

**Not tried.** End the wait while the node receives well under its link's measured rate.

**Test.** The case `slow-third` of `tests/faults/test_catch_up.py`. [The rewrite](catch-up.md#the-rewrite-ranges-under-one-window) has fixed it.
