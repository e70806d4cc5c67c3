# Useless messages of legal length halted a live cluster

**Found by** a model's independent test of the fix for [invalid messages](bug-invalid-messages-halt-nodes.md).

**Symptom.** With one node's key, 9 Mbit/s of empty `RestartQuery` messages stopped commits for 67.8 s of 70 s. Old timeouts
caused a gap of 41 s, and old proposals with 65,536 empty requests allowed one block in 40 s.

**Cause.** A connection handled every frame of each read at once, and the event loop reads a socket up to 32 times in a row.
So 30,000 messages of one sender preceded each message of another, and each timer.

**Fix.** `transport/scheduler.py` runs one frame at a time, by start-time fair queuing on the thread's processor time, among
nodes and among sessions. [Sessions have a bounded priority](bug-scheduler-starves-sessions.md). A job covers the frame's MAC, its decoding and the node's
step, so it also covers heartbeats. A connection is not read while its job waits. The loop polls after every 10 ms, and
before each body above 256 KiB. Nothing is delivered during a sync, because its handling would not be charged. Clients use the
same scheduler.

This replaces the counts of rejections in the verifier and the validator. The penalty for
[padded and malformed bodies](bug-decoded-messages-halt-nodes.md) stays, because a job cannot be preempted. For the same
reason, `shares` and `heads` count as padded beyond the number of nodes and sessions, and a node decodes only `Submit` and
`TimeZero` from sessions, whose penalties would add up.

Three nodes and the sender shared two cores, for 12 s per case. Without a flood, 25 blocks committed, with a gap of 2.8 s.

| Flood | Sender | Blocks | Longest gap, s |
|---|---|---|---|
| `RestartQuery` | Node | 25 | 2.2 |
| Old timeouts | Node | 30 | 0.5 |
| Old proposals | Node | 18 | 3.1 |
| Snapshot offers of 17 MB | Node | 25 | 0.7 |
| `Submit` with 16,384 requests | Session | 29 | 0.5 |
| Empty `Submit` | Session | 26 | 2.1 |

The original case now commits 154 blocks in 70 s, with a gap of 2.9 s. While 40 sessions flooded four nodes on two cores, a
put and a get of another client took 2.1 to 3.0 s together.

**Tried.** Without the poll before a large body, a vote stayed in the loop's write buffer while the next useless proposal
was decoded. The live test took 26 s instead of 17 s.

**Rejected.** A fixed limit on each peer's share would throttle a correct leader on a saturated host. An unlimited charge
would starve the peer whose vote causes the execution of a large block.

**Cost.** A flood may now use all of a node's idle time, also if its messages are invalid. With 100 nodes and
20,000 commands/s on four saturated cores, the mean latency was 915 to 1,030 ms in 11 runs before, with a median of 958 ms.
It was 911 to 1,173 ms in 17 runs after, with a median of 981 ms. Those runs precede the two corrections below, and 11 of
them include other commits.

**Corrections.** A timer could overtake a payload that was read but awaited its time slice, and fetch it again. A sweep could
reject a session as stalled while its complete frame waited. `test_driver.py` and `test_connection_limits.py` cover these.

**Tests.** `tests/transport/test_scheduler.py`, `tests/runtime/live/test_invalid_messages.py`.
