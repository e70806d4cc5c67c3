# The gate compared a night with an unlike one

**Found by** a model that tested the campaigns, and one that followed the manual as a user.

**How it showed.** A night whose advisor died hid the next night's regression for good. After a night that finished only its
small clusters, an unchanged model regressed. A loss of 9% at one of three node counts was averaged away, and a drift below 5% a
night never showed.

**Cause.** The reference was the whole previous night, completed by counting seeds, with one value per seed for all node counts.

**Fix.** `series/history.py` keeps references for each finding, node count and metric: the last night that measured it, and the
night of its last confirmed change. The second finds a drift, and a change that its own night could not confirm. A regression
resets both, so it fails one night only. Effects are tested at each shared node count, and pooled over those.

Statuses had the same mistake. A night that lacked the harmed seed cleared the harm, and the next full night "regressed". Now only
a night that covers the finding, and decides it, clears a failure.

**Tests.** In `tests/series/test_changes.py`, from `test_status_regresses_only_to_a_new_failure` to
`test_drift_is_a_regression_once_it_is_material`.

**Cost.** Up to two tests for each node count instead of one for all. They share the night's 1%.
