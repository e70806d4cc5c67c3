# `recover --restore` accepted old data that lacked a log segment

**Found by** a model's independent test of the recovery fixes.

**Symptom.** A node had marked its data as old, and a copy then lost all segments but the last, which had no proposal. The restore
reported the copy as intact, and kept 0 of 34 blocks.

**Cause.** Storing the status "old" also raised `first_required_segment`, as for a reported loss. That was harmless until
bug-started-backup-refused.md let a restore accept old data.

**Fix.** Old data has lost no segment, so it keeps its `first_required_segment`.

**Test.** `test_old_data_is_damaged_without_an_earlier_segment`.

**Cost.** None (reasoned).
