# The first puts of hundreds of clients missed the session deadline

**Found by** a model's independent test of the fix in `bug-retries-saturate-links.md`, which has three earlier attempts.

**Symptom.** 500 new clients each put 50 bytes, on links of 0.25 Mbit/s. After 110 s, 187 had an answer.

**Cause.** Every node answered every submit at once. The clients needed 1.4 MB of acknowledgements, and received 3.4 MB of them, 3.6 MB
of redirects and 1.4 MB of unused results. Votes waited behind these, views failed, and each late redirect caused more submits.

**Fix.** `node/reply_pacing.py` gives replies to separate clients three quarters of the declared link. Acknowledgements go first and
wait in the node, where a later submit can cancel them. Each node begins with another quarter of the sessions. Redirects and unasked
results beyond the budget are omitted. The client no longer queries results that no call awaits.

All 500 puts now take 59 to 73 s in six of seven runs, and 41 s on real links of 0.5 Mbit/s. With half of the link they took 76 s.

**Undeclared links.** On real links of 0.5 Mbit/s that `[network]` did not declare, the same clients stopped all commits for 149 s.
A stall now lowers the reply budget to 32 KiB/s, and separate clients back off as for a link of 64 KiB/s. The puts then took 55 s, with a
commit gap of 20 s. The backoff alone gave 122 s and a gap of 64 s. Halving the budget after each slow round was dropped: a cluster with
long round trips would never have left the minimum.

**Still open.** The seventh run, with three such clusters on two cores, took 92 s. A retry interval of at most 20 s instead of 38 s gave
63 and 67 s, but real links need the longer one.
On real links of 0.25 Mbit/s, where TCP's own packets count, the puts took 104 s with a commit gap of 44 s. Undeclared,
nothing committed in 150 s. A backoff as for 32 KiB/s ended that case in 123 s, but the case above in 72 s, and doubles the cost below.
A later attempt let the interval grow to a quarter of the time without an acknowledgement, up to 40 s. Within 300 s, 403 of 500 puts
then succeeded instead of none, after a commit gap of 147 s (one run each, on shared cores). That keeps no deadline, so it was dropped.
The first test in virtual time did not show this issue: on its links of 2,500 B/s, even a single client had no answer. On the present
6,250 B/s, one client takes 3 s and ten take 18 s, but with 100 no block commits in 86 s. That model is harsher than real links: it also
commits nothing at 1 kbit/s per client, including the 500 clients on 0.5 Mbit/s that pass live. The reason was not investigated.

**Tests.** `tests/client/test_reply_pacing.py`. In `tests/known_issues/`, `test_many_clients_on_undeclared_links.py` is expected to fail,
and `test_first_puts_on_thin_links.py` may.

**Cost.** None with the default sessions and links, and none for the load generator's groups. Beyond the budget, a get waits one retry
interval for its result. With 500 sessions on fast links, the budget needs about 20 blocks to recover from a stall, and a client notices
the end of an outage up to 18 s late instead of 1.2 s. `bug-lone-client-backs-off.md` limits that to clusters with many active clients.

## With home nodes

A client that backs off now takes a [home node](home-nodes.md), and a stall keeps halving the reply budget, down to 1 KiB/s. In virtual time,
500 puts then take under 60 s on declared and on undeclared links of 0.25 Mbit/s. The longest retry interval is 25 s instead of 38. Three live clusters at
once took 64, 65 and 72 s with their start, so `test_first_puts_on_thin_links.py` is now an ordinary test in `tests/client/`.

The test in virtual time had been harsher than real links because its nodes had no guard. With a fixed timeout of 2 s and no congestion window,
a block of 100 puts can never cross links of 6,250 B/s. It now has real guards.

**Still open.** On those links, a fifth of the supported minimum and undeclared, 100 puts take about 120 s. For 50 s of that, one leader after
another proposes the whole backlog of 16 KB, because the congestion window shrinks slowly.
