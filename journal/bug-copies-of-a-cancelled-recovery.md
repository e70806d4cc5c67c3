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

**Missed at first.** Models' independent tests still lost a put if no directory that `recover` read had seen the cancellation, or if the
recovering host's clock was behind. Two more fixes:

- The hosts that ran again have the evidence, and it needs no clock. Unless the loss was accepted, `recover` stores in the new epoch each
  intact disk's last vote, and for other nodes the last round that they can have reached. A node that has no data of the new epoch yet
  does not start if its previous data or signing record has a later vote. A later put needed a quorum's votes, so more than f nodes
  refuse, which at n = 3f + 1 leaves no quorum. `recover --restore` of their old data then keeps the put.
- A fence is dated no later than its copy's ctime, which is by the recovering host's clock, as that host's own cancellation is.

**Limit.** `recover` itself reads the same bytes as if nobody had cancelled, so `tests/known_issues/test_unseen_cancellation.py` is expected
to fail. If the hosts that ran again are then replaced, no file differs from a correct recovery, and no fix is possible. For n > 3f + 1,
the nodes that do not refuse can be a quorum, although `up` fails on the others.

**Tests.** `test_recovery_counts_no_copy_of_a_cancelled_procedure`, `test_recovery_counts_no_directory_of_a_replaced_host`,
`test_hosts_refuse_an_epoch_that_was_recovered_from_outdated_copies`.

**Cost.** A host whose clock is behind by more than the time since a cancellation must be fenced again later. A first start reads the
previous epoch's data once, and also refuses outdated copies after which nothing was committed.
