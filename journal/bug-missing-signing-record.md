# Data without a signing record counted as intact

**Found by** a model's review of signing-record.md.

**Symptom.** A node with old data and a missing or unreadable record voted again, which forks beside one equivocator.

**Cause.** The record was rebuilt from the data, so that 99cec7e's clusters, which have none, would start.

**Fix.** Such data is `old`. Set-up writes the record before `genesis`. The exception is a migration that runs once: while
`standing.json` has version 1, or version 2 with a disk that has never left its first round, `up` writes empty records, and
then version 3. A crash in between repeats it. The data's own version cannot decide this, because a restored backup has it too.

**Tests.** `test_rollback_is_detected_without_a_readable_record`, `test_unstarted_epoch_without_signing_records_is_upgraded` and
`test_backup_of_an_earlier_release_is_restored_only_into_a_new_epoch`.

**Cost.** Losing more than n - q records needs a `recover`. Earlier releases refuse the upgraded `standing.json`.
