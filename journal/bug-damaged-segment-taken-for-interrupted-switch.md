# Two damaged log segments passed for an interrupted switch

**Found by** the fuzz test of recovery, whose examples change with the constants of the source.

**Symptom.** With the last sync marker of one segment and the first byte of the next one damaged, recovery dropped the second segment and
the end of the first, and called the disk intact. Only the signing record, which that test lacks, would have shown the loss.

**Cause.** A last segment without a readable record, after one without an end marker, is what a crash during a switch leaves. Recovery
did not look for a sync marker in its unreadable bytes, as it does in each other segment.

**Fix.** It does now. That marker is written only once the switch is complete.

**Test.** The explicit example of `test_recovery_returns_only_stored_values_and_leaves_a_usable_store`. **Cost:** none.
