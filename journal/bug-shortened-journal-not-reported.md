# A shortened journal lost rows without a warning

**Found by** a model's independent tests of the guard and of request histories.

**Symptom.** A standing node's open journal was emptied, deleted or cut at a frame. After a restart, hundreds of rows
were missing, the evaluation indexes were consecutive, and `gact trace` gave no warning.

**Cause.** Any prefix of a hash chain is valid, and nothing else recorded the journal's length.

**Fix.** After each frame, the node overwrites a marker with the journal's index and size. A query compares the two, and
a restart records the difference as a `LostTail`. The reader also compares each file's last evaluation with the next
file's first. Restoring all of `trace/` from an older copy restores the marker too, and is not detected.

**Test.** `test_shortened_journal_is_reported_before_and_after_the_restart` and the next one in
tests/trace/test_standing.py.

**Cost.** One unsynced `pwrite` of 21 bytes per frame, and one more open file per standing node.
