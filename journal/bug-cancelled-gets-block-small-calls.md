# One cancelled batch of large gets blocked small calls for minutes

**Found by** a model's independent test of the fix in `bug-cancelled-gets-fill-the-link.md`, which caused it. No release had it.

**Symptom.** A client on 0.5 Mbit/s cancelled 8 gets of 1 MB. Its next small get and put timed out after 240 s.

**Cause.** No get was signed while the unused result was outstanding, without a time limit. The result stayed awaited, so each expiry fetched another copy.

**Fix.** The session stops awaiting that result, and watches the connection that carries it. Gets pause only if another get is cancelled
during this backlog, and for at most 40 s at a time. A backlog no longer counts once as large a result has overtaken it.
The script's longest small call takes 2.7 s, and the earlier bug's 19 s (two runs).

**Failed attempt.** Counting announced downloads: a second result's notice waits behind the first result, so the client fetched a duplicate.

**Tests.** `test_cancelled_gets_are_not_fetched_again_and_do_not_block_small_calls`, `test_cancelled_gets_from_a_slow_node_do_not_pause_a_fast_client`.

**Cost.** Calls behind a paused get wait with it. `bug-slow-transfers-are-repeated.md` replaces the pause by an abort.
