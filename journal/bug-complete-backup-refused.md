# A complete backup is refused after SIGKILL (open)

**Found by** a model's independent test of recovery.

**Symptom.** With four blocks per snapshot, `recover --restore` refused 10 of 24 backups of killed nodes. It refused none of 8 at the
default interval, and none of 8 after `down`.

**Cause.** Until its first sync, a new segment has no valid content, like that of an interrupted copy.

**Fix.** None was tried. Syncing the start marker at once would shorten that state from a round to one write.

**Test.** `test_log_of_a_node_that_is_killed_after_starting_a_segment_has_its_end` is expected to fail.
