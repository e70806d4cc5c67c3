# A `replicates/` linked to another file system fails (open)

Found by a model's independent test of campaigns.

- **Symptom.** Each experiment that needs a pair is an error row with `Invalid cross-device link`. No verdict is wrong.
- **Cause.** `publish_directory` renames from the campaign's `staging/`. By reading, `controls/` and `experiments/` fail too.
- **Proposed fix, not attempted.** On `EXDEV`, copy durably to a temporary sibling of the destination, then rename.
- **Test.** `test_replicates_can_link_to_another_file_system` is expected to fail.
