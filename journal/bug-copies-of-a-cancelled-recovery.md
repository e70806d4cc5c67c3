# `recover` counted copies from a cancelled procedure, and unfenced ones of 99cec7e

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `down --fence`, copies, `up --unfence`, a put and a second `down --fence`, the first copies counted as intact, and
`recover` dropped the put without `--accept-data-loss`. A repeated `cp -a` had put the new copies inside them. On a cluster of
99cec7e, copies without any fence counted too, and so did the fenced directories of replaced hosts.

**Cause.** A fence was an empty file, the same in every procedure. It was only looked for beside a readable signing record.

**First fix.** A fence holds its epoch's cluster id and its time, and `up --unfence` leaves its own time. A copy counts only with a fence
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

**Still lost.** A put was lost if the hosts that had run again were replaced before the new epoch started, or, for n > 3f + 2, if the others
were a quorum. The ctime did not help where only a process's clock was behind.

**Proof.** If a quorum can cancel without the recovering host, then "they cancelled, committed and were lost" and "they were lost" leave the same
files. So no check in `recover` suffices, and the cancellation itself is the bug. A unanimous one would fail too, on a replacement host.

**Final fix.** On several hosts, a fenced disk never signs again. `up --unfence` deletes the signing record, so the node rejoins through a quorum of
others, and is refused unless such a quorum answers. Once more than n - q nodes are fenced, the epoch has therefore ended, and every copy stays
current. The only host of a cluster can still undo its fences, so their copies do not count. The times and the cancellation marks are deleted.
The vote limits stay, for a fence that is deleted by hand.

**Also rejected.** Refusing `--first-start` on a host without its previous epoch's files. It keeps the cancellation, but not for n > 3f + 2,
and it would refuse a recovery onto new hosts.

**Copies in turn.** Hosts can be fenced, copied and unfenced or replaced one after another. For n <= 3f + 2, a later copy's QCs then show that an
earlier one is stale. For larger n they need not, so `recover` also requires a confirmation unless more than n - q intact disks voted in the
last two views that a certificate entered.

**Tests.** `tests/cli/test_cluster_fences.py`, which replaces the tests that cancelled a procedure,
`test_recovery_counts_no_directory_of_a_replaced_host`, `test_hosts_refuse_an_epoch_that_was_recovered_from_outdated_copies`.

**Cost.** After more than n - q nodes on several hosts are fenced, the way back is a lossless `recover`, with new clients, instead of `up --unfence`.
A refused `up --unfence` took 3 s. A first start reads the previous epoch's data once.
