# A backup by 0.2.0 that was truncated between two records counted as intact

**Found by** the model that fixed bug-truncated-backups.md.

**Symptom.** `recover --restore` exited with 0, and lacked the commands after the truncation.

**Cause.** A complete log of an earlier release has no padding if it fills its last block, or if its node wrote nothing after a start. So
these releases' logs were exempt from the check for padding.

**Fix.** The exemption is deleted. Such a backup needs `accept-incomplete`, with which a complete one is restored whole.

**Rejected.** Accepting a log that ends in a sync marker, or at a multiple of 4 KiB. A start truncates the log after its last sync marker, so
a copy that is truncated after an earlier marker has the same bytes as a complete, earlier backup. Interrupted copies tend to end at block
boundaries. The checkpoint can be older than the truncation, and a backup has no signing record.

**Test.** `tests/standing/test_truncated_old_backups.py`.

**Cost.** By calculation, 4 of 4,096 complete backups of earlier releases end in under 4 bytes of padding and need the file. So do those of
nodes that were stopped before their first write after a start.
