# A lost disk cleared a node's budget debts

**Found by** a model's reading of the guard.

**Symptom.** A node that restarted on an empty disk used advice again at once, although it was in debt. Each loss of a
disk could therefore cost it up to two views' losses more than the promise `budget` allows.

**Cause.** The debts are stored in the signing record, which survives the data directory. Recovery discarded them all
the same, and the checker excused that.

**Fix.** Recovery keeps them. While the node rejoins, it stores new debts without changing the record's rounds. If the
record is gone too, the node assumes the debt that the promise allows: two views at the largest timeout. The checker now
excuses only a rolled-back signing record.

**Wrong guess.** The first analysis took the debts for part of the data directory, and saw only the assumed debt as a
fix. It was rejected because no experiment with a lost disk would have tested advice on that node. No fault of an
experiment deletes the record, so only a standing cluster's replacement host assumes a debt.

**Cost.** Such a host's nodes withhold budgeted advice for 80 minutes by default. Manifests have the feature
`durable-debts`; stored runs without it keep the earlier check.

**Tests.** `test_debt_survives_a_restart_with_any_disk`, `test_lost_debts_count_as_two_views_at_the_largest_timeout`, and
the tests of counters in `tests/storage/test_signing.py`.

**Independent test.** A model's test of this fix found that a new cluster's last host also assumes the debt if the others already
commit. It joins as a lost disk does, because `--first-start` cannot be verified then. The manual now says so.
