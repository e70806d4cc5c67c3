# A faulty node displaces the snapshot of a long transfer

**Found by** a model, from a tester's lead. Shown only in virtual time.

**Symptom.** A node that needs a snapshot stays at height 0 for the test's 180 s. The cluster commits meanwhile. If a quorum needs the
node, no further snapshot is taken, so nothing displaces its transfer.

**Cause.** A source retains the oldest and the newest leased generation. A faulty member renews the oldest one forever, and each current one.
A correct node's snapshot is then dropped at the second checkpoint, and it keeps only the chunks that are unchanged in the next one.

**Options; none was built.** One generation per member lets f nodes pin f snapshots. A limit on the oldest lease's age stops long correct
transfers, and a faulty member can inflate a limit that doubles. A different priority of the members at each source would give most
lagging nodes one source that retains their snapshot, but needs leases per member.

**Test.** `test_long_transfer_finishes_while_a_member_renews_every_lease`. [Tenures](catch-up.md#leases) have fixed it.
