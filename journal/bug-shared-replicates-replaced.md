# A resumption replaced the replicate runs of another campaign

Found by a model's independent test of the tools.

**Symptom.** Two campaigns shared a linked `replicates/`. After one repeated an experiment with a corrected model, `gact check` failed on the other.

**Cause.** An earlier fix treated a run with other settings as unfinished, and its repetition replaced it, also behind a link.

**Fix.** Behind a link, an advised replicate that cannot be reused stays, and the new run gets a numeric suffix. Lost links are restored by digest.

**Test.** `test_replicates_of_another_campaign_are_not_replaced` in `tests/campaign/test_resumption.py`

**Cost.** Obsolete runs remain behind the link, and a reused one is hashed twice.
