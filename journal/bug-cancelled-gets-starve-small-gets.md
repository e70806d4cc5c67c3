# Repeatedly cancelled large gets starve the same client's small gets (open)

**Found by** a model's independent test of the clients. It is the symptom of `bug-cancelled-gets-block-small-calls.md`, with continuous cancellation.

**Symptom.** With 4 nodes and one `AsyncClient` on 4 Mbit/s, 8 tasks repeat a get of 1 MB and cancel it after 1 s. Of that client's 12 uncancelled
gets of 5 bytes, 10 timed out at 60 s. Without cancellation they took 1.2 to 2.8 s, so they cannot have shared a block with all 8 large gets.
With 20 tasks, 15 of 39 gets timed out at 90 s, which is past the session deadline of 85.5 s.
No data is lost, no answer is wrong, and other clients are unaffected.

**Probable cause**, from reading the code. A session's results of one block are one entry (`state/result_chains.py`), so a small result is sent with
up to 8 MiB of cancelled gets' values. Outstanding result bytes do not limit new gets (`_may_cut_request`), and `check_transfers` cannot abort
a connection that also carries a needed result. A dropped or aborted result leaves the nodes' window of 8 entries in about 3 s.
Its get is repeated only after `RESULT_QUERY_LIMIT` queries, under the same load.

**Fix.** None was attempted: there was no time to test one, and an earlier fix of this code caused a regression.
Await large gets instead of cancelling and repeating them.

**Test.** `tests/known_issues/test_cancelled_large_gets.py` runs the 8 tasks in virtual time, and is expected to fail: 7 of 12 small gets time out.
In its control, which cancels nothing, all 12 are answered.
