# `gact log` skipped and repeated heights silently

**Found by** a model's independent test of the clients.

**Symptom.** After a restore, a node had two blocks at each of 25 heights, which reads as a fork. After a recovery or a
snapshot, heights were missing.

**Cause.** The rows are right: the node committed both blocks, and none of those in a snapshot. Nothing compared
consecutive heights to say so.

**Fix.** The command names each missing and each superseded range on its standard error, as it does for a trace's gaps.
Omitting superseded rows was rejected, because the trace is append-only, and they show what a restore dropped.

**Test.** `test_log_reports_missing_and_abandoned_heights`.

**Cost.** None.
