# `recover` counted copies from a cancelled procedure, and unfenced ones of 99cec7e

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `down --fence`, copies, `up --unfence`, a put and a second `down --fence`, the first copies counted as intact, and
`recover` dropped the put without `--accept-data-loss`. A repeated `cp -a` had put the new copies inside them. On a cluster of
99cec7e, copies without any fence counted too, and so did the fenced directories of replaced hosts.

**Cause.** A fence was an empty file, the same in every procedure. It was only looked for beside a readable signing record.

**Fix.** A fence holds its epoch's cluster id and its time, and `up --unfence` leaves its own time. A copy counts only with a fence
that is later than every cancellation that `recover` can see. A copy that holds another copy is refused. A disk is stale if a QC on any
disk has a later vote of its node. A stale copy never counts, and the directory's own stale disks count only if at most f disks are stale.

**Failed attempt.** Discounting each stale disk refused the audit's recovery beside f Byzantine nodes with old disks, which loses nothing.
Tolerating any f stale disks then lost a put in a model's independent test of upgrades: one copy was provably stale, and another unprovably.

**Rejected.** Counting cancellations needs no clock, but hosts that took part in different procedures would disagree. A repeated
`down --fence` cannot void earlier fences: hosts are fenced in any order, so each would void the others'.

**Limit.** If the node ran again only after every surviving disk had stopped, no copy shows it: `recover` reads the same bytes as
if nobody had cancelled. `tests/known_issues/test_unseen_cancellation.py` is expected to fail. A cancellation by a host whose clock
is behind looks like one from before the procedure, and is missed too.

**Tests.** `test_recovery_counts_no_copy_of_a_cancelled_procedure`, `test_recovery_counts_no_directory_of_a_replaced_host`.

**Cost.** A host whose clock is behind by more than the time since a cancellation must be fenced again later.
