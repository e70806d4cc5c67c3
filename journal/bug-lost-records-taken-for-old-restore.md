# `recover` took lost signing records for a restore by 0.2.0

**Found by** a model's independent test of recovery.

**Symptom.** If only a lagging node had a record, `recover --accept-data-loss` refused: "may hold conflicting histories".

**Cause.** Data of version 4 counted as evidence of a single history only beside a record.

**Fix.** It also counts if its stored status is "intact". A start without a record stores "old".

**Limit.** If every holder has started since it lost its record, the operator still chooses with `--restore`.

**Test.** `tests/cli/test_hidden_abandoned_history.py`.

**Cost.** At most two reads of `genesis` per holder. Not timed.
