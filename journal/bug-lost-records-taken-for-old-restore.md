# `recover` took lost signing records for a restore by 0.2.0

**Found by** a model's independent test of recovery.

**Symptom.** If only a lagging node had a record, `recover --accept-data-loss` refused: "may hold conflicting histories".

**Cause.** Data of version 4 counted as evidence of a single history only beside a record.

**Failed attempt.** It also counted if its stored status was "intact". A test then lost a put: abandoned data has that status after one
`up` without a quorum. A refusal is the smaller harm, so the change was undone.

**Fix.** The epoch states whether an earlier release created it, as in bug-hidden-abandoned-history.md. In an epoch of this release, missing
records imply nothing.

**Limit.** In an epoch of an earlier release the refusal stays, and names the directories for `--restore`. Three backups of an abandoned
history beside one current disk can have exactly these files.

**Test.** `test_lost_records_of_current_data_do_not_imply_an_abandoned_history`. **Cost.** One field of `cluster.json`.
