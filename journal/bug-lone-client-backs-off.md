# A lone client timed out against a healthy cluster

**Found by** a model's independent test of the clients. It was a regression of the fix in `bug-first-puts-on-thin-links.md`.

**Symptom.** With 1,024 configured sessions and one client, a put that spanned an outage of 34 s timed out at 60 s. After a link cut
of 35 s, a get whose result had been dropped had no answer for another 163 s.

**Cause.** The retry interval grew to 37.5 s, as if every configured session were active on a link of 64 KiB/s. A get is repeated
after six such intervals.

**Fix.** `node/load_notices.py`. A node to which more than 32 separate sessions have submitted within 60 s sends each a `LoadNotice`
with twice their number. The long backoff follows that bound for 120 s. The put now ends with the outage, and the get 22 s after the cut.

**Options.** 500 first puts on real, undeclared links of 0.5 Mbit/s, where nothing committed before the earlier fix:

| Backoff by | Slowest put | Longest commit gap |
|---|---|---|
| The configured count (before) | 47, 60 s | 17, 23 s |
| The exact active count, announced at each growth by half | 66, 74, 74 s | 38, 41, 45 s |
| Twice the active count, announced when exceeded (chosen) | 61, 68 s | 26, 31 s |
| The same, and 128 assumed until the first acknowledgement | 57, 65 s | 27, 27 s |

The last gains little, and would delay a new lone client by up to 4.7 s. A reset after a refused connect was not tried: it covers
neither a cut nor a halt with open connections.

**Tests.** `tests/client/test_reply_pacing.py`. Its test of 500 clients' retries had only one active session, and now activates all.

**Cost.** The table's. Clients that really are many still notice the end of an outage late, on fast links too. A notice has no proof,
so one faulty node can impose the backoff of the configured count, but no more. Requiring f + 1 notices would disable the backoff in
large clusters, where a session contacts few nodes.
