# Results of cancelled gets blocked a client for minutes

**Found by** a model's independent check of clients' records.

**Symptom.** A client on 2 Mbit/s tried for 60 s to get 4 MB, and cancelled every 2 s. Its next small put took 88 to 141 s.

**Cause.** Only the callers' concurrency bounded the outstanding results, and a cancelled call no longer counts toward it.

**Fix.** While a large result that no call awaits is outstanding, the client signs no get. An unsigned get that is cancelled costs nothing.
That put then took 3 s (one run). `bug-cancelled-gets-block-small-calls.md` replaces this rule.

**Rejected.** The same rule for small results: a client whose timeout is near three rounds would then time out for ever after one late answer.

**Test.** `test_cancelled_gets_do_not_accumulate_on_a_slow_client_link`. **Cost.** A get, and the calls behind it, wait for that download.
