# Behind a snapshot and many blocks, a node committed nothing for minutes

**Found by** a model's independent test of the core, with 15,000 blocks after the snapshot.

**Cause.** The node fetched and verified all blocks after the snapshot before its first chunk, and each insertion into the pool of
blocks without a parent iterated over that pool several times.

**Fix.** An insertion uses a binary search and a running size. A gap of more than 512 blocks after the snapshot is fetched
once the snapshot is installed; sources lease those blocks together with it. Later blocks still precede chunks, because a
source may prune them during a long transfer.

**Rejected.** Always fetching chunks first lets a transfer that outlasts two snapshots restart for ever.

**Tests.** `test_snapshot_precedes_a_long_gap_of_blocks` and `test_work_per_orphan_does_not_grow_with_the_pool`.

**Cost.** None measured.
