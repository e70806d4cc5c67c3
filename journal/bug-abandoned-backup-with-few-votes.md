# An abandoned backup with at most four later votes replaced the upgraded peers' log

**Found by** a model's independent test of the recovery fixes.

**Symptom.** After a restore by 0.2.0 and an upgrade on one host, one node's data was restored from a backup of the abandoned history.
All nodes jumped from height 59 to 239, and a read returned an abandoned value.

**Cause.** The history check was not repeated for a node whose signing record had a vote. The node's own check counts the stored votes
above that record, and a checkpoint had replaced all but four, so they counted as those of a crash.

**Fix.** The history check is repeated if data has any round above its record, in a safety record or its checkpoint.
That includes a node that had fetched a snapshot and not yet voted.

**Rejected** (reasoned). Limiting the distance in rounds. A node that catches up, votes and crashes is also many rounds ahead of its record.

**Wrong guess.** At first only data of an earlier version was checked. But a start upgrades abandoned data like any other, so the check now
depends on the epoch alone. Every crash can then repeat it beside running peers, whose disks are read one after another and so seem stale
or ahead of their records. The disk of a node that listens therefore counts as current.

**Tests.** `test_check_is_repeated_for_data_with_few_votes_above_its_record`, `test_data_with_the_unrecorded_votes_of_a_crash_starts`.

**Cost.** Reasoned: the first start of such data reads its disk once more. A repeated check beside running peers can fail to read
a disk, and then refuses that start without changing anything.
