# Repeatedly cancelled large gets starve the same client's small gets

**Found by** a model's independent test of the clients. It is the symptom of `bug-cancelled-gets-block-small-calls.md`, with continuous cancellation.

**Symptom.** With 4 nodes and one `AsyncClient` on 4 Mbit/s, 8 tasks repeat a get of 1 MB and cancel it after 1 s. Of that client's 12 uncancelled
gets of 5 bytes, 10 timed out at 60 s. Without cancellation they took 1.2 to 2.8 s, so they cannot have shared a block with all 8 large gets.
With 20 tasks, 15 of 39 gets timed out at 90 s, which is past the session deadline of 85.5 s.
No data is lost, no answer is wrong, and other clients are unaffected.

**Probable cause**, from reading the code. A session's results of one block are one entry (`state/result_chains.py`), so a small result is sent with
up to 8 MiB of cancelled gets' values. Outstanding result bytes do not limit new gets (`_may_cut_request`), and `check_transfers` cannot abort
a connection that also carries a needed result. A dropped or aborted result leaves the nodes' window of 8 entries in about 3 s.
Its get is repeated only after `RESULT_QUERY_LIMIT` queries, under the same load.

**Fix.** `client/isolation.py`. If large results are announced and at least half of their gets were cancelled, the client abandons them.
It repeats the awaited gets alone, and signs nothing else until they are answered or announced as large, for at most six retry intervals.
Other calls thus wait for about two commits, and never for a download. No get is repeated more than three times this way.

With 8 tasks, 20 tasks, and 8 tasks on 2 Mbit/s, 8, 8 and 11 of 12 small gets had timed out. Now none does, and the last one ends 8 to
14 s after its start. A small get still waits for large ones of its block that stay awaited.

**Failed attempt.** The queue signed no get while a large result was in transit, an earlier get was awaited, and 1 or 8 later requests
had been abandoned. That helps the reported case, but blocks small gets behind one slow download. The table has the longest of
12 small gets, or their timeouts at 60 s, from one run each in virtual time.

| Workload | Unchanged | After 1 request | After 8 requests |
|---|---|---|---|
| 8 tasks cancel gets of 1 MB after 1 s, on 4 Mbit/s | 2 timeouts | 32 s | 50 s |
| 20 such tasks | 9 timeouts | 49 s | 1 timeout |
| 8 such tasks on 2 Mbit/s | 8 timeouts | 5 timeouts | 8 timeouts |
| One awaited get of 1 MB on 0.2 Mbit/s, and 12 others that are cancelled once | 3 s | 40 s | 3 s |
| That awaited get, and 8 tasks that cancel small gets after 1.2 s | 2 s | 41 s | 35 s |

The client cannot know a get's result size before it signs the get, so a pause also delays small gets.

**Test.** `tests/client/test_cancelled_gets.py`
