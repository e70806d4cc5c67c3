# A `replicates/` linked to another file system failed

Found by a model's independent test of campaigns.

- **Symptom.** Each experiment that needed a pair was an error row with `Invalid cross-device link`. A linked `controls/` failed all experiments.
- **Cause.** `publish_directory` renamed from the campaign's `staging/`.
- **Fix.** On `EXDEV`, the run is copied to a hidden sibling of its destination, synced and renamed. A damaged run is renamed only after that copy. The sibling's name identifies the campaign, so a resumption deletes its own incomplete copies and no other campaign's.
- **Test.** `tests/campaign/test_linked_replicates.py`
- **Cost.** Reasoned: such runs are written twice. If a campaign is killed during a copy and then moved, that copy remains.
