# The first puts of hundreds of clients missed the session deadline

**Found by** a model's independent test of the fix in `bug-retries-saturate-links.md`, which has three earlier attempts.

**Symptom.** 500 new clients each put 50 bytes, on links of 0.25 Mbit/s. After 110 s, 187 had an answer.

**Cause.** Every node answered every submit at once. The clients needed 1.4 MB of acknowledgements, and received 3.4 MB of them, 3.6 MB
of redirects and 1.4 MB of unused results. Votes waited behind these, views failed, and each late redirect caused more submits.

**Fix.** `node/reply_pacing.py` gives replies to separate clients three quarters of the declared link. Acknowledgements go first and
wait in the node, where a later submit can cancel them. Each node begins with another quarter of the sessions. Redirects and unasked
results beyond the budget are omitted. The client no longer queries results that no call awaits.

All 500 puts now take 61 to 66 s, and 41 s on real links of 0.5 Mbit/s. With half of the link they took 76 s.

**Tests.** `tests/client/test_reply_pacing.py`.

**Cost.** None where one reply of each kind to all sessions fits into 0.5 s, as with the defaults, and none for the load generator's
groups. Beyond the budget, a get waits one retry interval for its result.
