# Past reads exhausted every node's memory, for good

**Found by** a model's independent test of the core, and by a model's review of the code.

**Symptom.** Gets of one 1 MiB value took each node to 930 MiB. Under a limit of 2 GiB, an idle cluster died at its next
snapshot, and again after every restart.

**Cause.** Each state since the checkpoint held a copy of its block's results, and only payload bytes bring a snapshot
closer. The snapshot then held each session's last 8 entries, up to 64 MiB, and was copied four times while it was encoded.

**Fix.**

- Results that exceed twice their block's payload stay references into the snapshot and the requests, which the node
  holds anyway. They are copied for hashing and for a proof, at most 16 MiB at a time.
- Snapshot format 2 has one chain digest and one sequence per session. Results are no longer replicated state. At a
  snapshot the node copies up to 32 MiB of recent windows, and keeps references only into the generation that ends.
- `Header.snapshot_version` records the switch. A node takes no snapshot in legacy blocks, and takes one at the first
  block of version 2. In between its execution digests name no snapshot, so nodes agree whichever checkpoint they had.

**Rejected.**

- Reproducing the digests of format 1 with a streaming encoder. Only a vote compares execution digests, and the one for
  a certified legacy block is past. So nothing needs them, and a stuck cluster need not hash a gigabyte to start.
- A byte-bounded cache of copies. One block's results can have 8 MiB per session, so any fixed bound would drop results
  before they are sent.
- `omit_defaults` for the new header field: msgspec 0.23 still encodes it in a tagged array. The legacy form is explicit.

**Cost.** A node that restores a snapshot has no earlier results, and any node drops those that are over 64 blocks old
and precede its previous snapshot. The client library then repeats the get. Large results are copied once more. After
a burst of over 32 MiB, the previous snapshot stays in memory for one more interval. Restoring a legacy checkpoint
briefly takes twice its size; writing it took four times. A simulated node that restores a snapshot executes by itself
for 64 blocks if the load has gets.

**Tests.** `tests/state/test_result_retention.py`, `tests/replication/test_snapshot_versions.py`, and the fixture
`cluster-c901cd1` in `tests/compatibility/test_clusters.py`: a cluster that halted in this way, with nodes on both sides
of a checkpoint.
