# Uniformly slow disks stopped commits

**Found by** a model's independent test of the core.

**Symptom.** With syncs of 2.3 s on all nodes, a round took 4.6 s and the largest timeout was 6 s, but nothing committed.
In the simulator, slow `hardware.disk` failed `progress` with no fault.

**Cause.** Followers enter a view on a certificate, but its second round only on the next header. Their first round thus
spanned the leader's sync, their own, and the leader's next one. They gave up each view after one QC.

**Fix.** A leader broadcasts a QC at once if it took over half of the base timeout from the proposal. After a shorter
round, the further sync cannot take the followers past the base timeout.

**Rejected.** Restarting the timer at the first header gives a faulty leader a second timeout per view, which the
progress deadline does not allow for. Syncing a whole view's proposal rounds in advance would release headers without
their own sync.

**Cost.** One more broadcast in slow rounds. Longest gaps over 24 seeds at 7 nodes: 172 s before, and 28 s after.

**At a start.** The timeout needed three or four failed views to grow from its base, and each includes a sync for the timeout.
If a round took over about 5.2 of the 6 s, or all nodes restart, the first commit came a few seconds after the deadline in
some of 24 seeds. In the two runs that were examined, one node also led two views in a row, and was still syncing when
the second began. Commits then continue. Faster growth is what [stretching leaders](timeout-schedule.md) exploit, so it
needs evidence that no leader can feign, such as the node's own sync time. A node handles no event during a sync, so a long one shows as a
late timer. If the timer fires over a quarter of the timeout late in a view that has a block, the timeout now grows to its maximum at
once. With four nodes and fsyncs of 1.3 s, the longest gap over 32 seeds fell from 44 to 23 s, and the median stayed at 21 to 22 s. A
pause looks the same, and the next fast rounds revoke that backoff.

**Failed attempt.** A leader that had given up a view, and led the next one, proposed no more in it. With syncs of 2.4 to 2.8 s, that
lowered the misses in 96 runs from 5 to 4, and with a restart of all nodes from 22 to 14. In the two remaining runs that were examined, the next
leader was syncing its own timeout when the certificate formed. A node handles no event during a sync, so that view's first round took
up to three syncs, beyond even the largest timeout.

**Test.** `tests/faults/test_slow_disks.py`.
