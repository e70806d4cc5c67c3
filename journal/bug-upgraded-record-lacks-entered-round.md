# `recover --from` refused fenced copies of a cluster that 99cec7e ran last

**Found by** a model's independent test of recovery.

**Symptom.** With copies of all hosts, `recover` said that every node "stopped before the others".

**Cause.** The signing records that an upgrade writes had `entered_round=0`, so no disk was final.

**Fix.** They have the data's entered round, unless that is round 1, which unused data has not stored.

**Rejected.** Merging each intact copy's rounds in `recover`: an unfenced copy could make a fenced disk look final.

**Test.** `tests/standing/test_fenced_old_copies.py`.

**Cost.** No additional read or write. Not timed.
