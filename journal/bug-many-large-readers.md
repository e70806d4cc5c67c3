# Read results took gigabytes with many sessions

**Found by** a model's independent test of recorded client histories.

**Symptom.** 800 clients each got eight values of 1 MB at once. Two of four nodes peaked at 12 GB. The commit gaps were 55, 41 and 13 s;
other processes shared the cores in the first two runs.

**Cause.** `ClientService._send_replies` built every session's results in one step, and the driver then encoded them all. `QueryBudget` and
the send queues bound only each session's part.

**Fix.** A node already retained large results as references to the store. They now stay references through the proof, the encoding and
the send queue (`byte_ranges.py`, `transport/send_queue.py`), and are copied 128 KiB at a time as each socket drains. No result is delayed
or dropped, so slow readers cannot block others, and the bytes on the wire are the same. A reference keeps its snapshot in memory, so each
sweep copies the results that are smaller than the old snapshot that only they may need.

With the tester's script on four cores, the largest node fell from 12,178 to 334 MiB, and the commit gap from 43 to 17 s. Its one client
process still cannot take 6.4 GB in time: 10% of the gets time out at 120 s, against 86% before. With the readers in four processes, the
slowest get took 47 s. The remaining gap is execution, in which each node hashes all results of a block, at about 20 ms per 8 MB.
Nothing bounded a block's total. With 2,400 readers on the same cores, the largest node had 195 MiB and every get returned, but the commit
gap was 41 s, one node's was 87 s, and the slowest get took 197 s. The deadlines assume hardware that completes a round within the largest timeout.
A standing cluster's leader [now bounds it](bug-unbounded-results-per-block.md).

**Cost.** The values are read twice, once for the frame's digest and once for the socket.

**Failed attempt.** A standing cluster's proposer pushed at most 64 MiB per step and announced the rest. The live driver served fetches one
at a time, held them while over 512 MiB for sessions were unsent, and dropped large results above 1 GiB. All readers shared one process.

| Variant | Readers, cores | Largest node, MiB | Commit gap, s | Slowest get, s |
|---|---|---|---|---|
| Unchanged, two runs | 400, 2 | 4,336 and 5,251 | 18 and 19 | 54 and 57 |
| Fetches expire after 10 s | 400, 2 | 1,001 | 14 | 114 |
| Fetches expire after 10 s | 800, 4 | 849 | 11 | all timed out at 120 |
| Fetches never expire | 400, 2 | 1,138 | 10 | 6% timed out at 120 |
| Fetches never expire | 800, 4 | 1,053 | 11 | 49% timed out at 120 |

Memory was bounded, but 400 readers that had met the session deadline of 85.5 s now missed it, so the change was not kept. The cause of
the delay was not established. A session whose notice or fetch is lost backs off for up to 40 s, which is the first thing to examine.

**Test.** `tests/transport/test_deferred_results.py`. It replaces an expected failure that limited the bytes pushed in one step to
64 MiB, as the attempt did. It limits the allocated memory instead, to 8 MiB for 64 MiB of results.
