# Clients' retries halted a cluster without a fault

**Found by** models' independent tests of clients' histories and of verdicts.

**Symptom.** 16 clients with one 1 MiB put each, on links of 20 Mbit/s: no commit for 133 s, and 1.7 GB sent. Small
commands at 60% of an ingress limit did it too.

**Cause.** Each session sent every new leader its backlog, and each retry sent copies to three nodes. No session saw the
others' traffic, so votes waited behind all of it, views failed, and each failure caused more. Pacing, the congestion
window and the capacity condition also ignored the incoming rate.

**Fix.** The receiver decides (`node/upload_grants.py`, `client/uploads.py`). A session sends a small share unasked and
offers the rest, and the node grants what it lacks as earlier uploads arrive. An offer travels behind the earlier upload
on the same connection, so nothing is sent twice. Grants are bounded by the congestion window, which is measured, so
they also work on links that are slower than declared. Every reader of the bandwidth takes the lower direction.

120 random simulated clusters with an ingress limit, of 4 to 64 nodes and 1 to 100 sessions: 22 failed `progress` at
c901cd1, and none does now. The live case acknowledges all 16 puts, with a longest commit gap of 3 s.

**Failed attempts.**

- A draft let each session skip leaders at random after a failed view. It needs failed views as its signal, and cannot
  bound one session's wait. It was dropped unmeasured.
- Halving the unasked share at each retry cut the throughput to 40% with a round trip of 1 s, where most retries are
  spurious. It now halves once per view without a commit.
- A fixed 4 MiB for all sessions left 3% of the commands unacknowledged with a round trip of 3 s. It now grows with the
  committed blocks.
- Choosing between a direct broadcast and the relay tree by the lower rate raised one latency from 1 to 53 s. A
  broadcast's copies share only the outgoing link, so that choice keeps the outgoing rate.
- One rotation through the nodes for all retries gave periodic callers the same node every time.

**Second attempt.** A model's independent test of that fix found four more cases.

| Case | Cause | Fix | Now |
|---|---|---|---|
| 100 puts of 1 MB on real links of 10 Mbit/s halted the cluster | Uploads kept every link full, whether or not blocks took them | A node holds four blocks' worth of uploads | Longest commit gap 12 s |
| 500 small puts on 0.5 Mbit/s halted it | Offers, small retries and redirects grow with the session count | Retries back off, and redirects have a budget | 18 to 31 s |
| 300 slow clients starved a fast one | Each held the only grant until it expired | More grants while rounds stay fast; small offers overtake; an expired grant costs 64 views of rank | 1.5 s for 50 kB, and 18 s for 1 MB |
| 20 puts of 1 MB behind one 5 Mbit/s link missed their deadline | A timeout cannot tell a slow link from a dead node | The library reads its sockets' progress | 53 s; the link needs 34 |

With a rank penalty of 8 views, the slow clients returned to the front before all had had a turn, and starved the fast
one in one of two runs. Delaying each session's send to a new leader by a random part of its backoff left single clients sending to past
leaders. Only the sessions of one process now take turns.

**Cost.** A request beyond the unasked share, 256 KiB by default, takes one more round trip. With a backlog and a round
trip of 1 s, the mean latency rose by 30% to 60%, and threefold in one case with 100 sessions. `Submit` has new fields,
so clients and nodes are upgraded together. With over 500 sessions, or fewer on thin links, a session notices the end of
an outage only at its next retry, up to 40 s later.

Of 120 random simulations with an ingress limit, 22 failed `progress` before and none does now. Four got slower, by up to 2.5 times the latency.

**Left open then.** The first puts of 500 new clients (`bug-first-puts-on-thin-links.md`), and a session of the audit's
`overloaded-links` (`bug-backlog-starves-its-client.md`).

**Tests.** `tests/client/test_uploads.py`.

**Third attempt at first puts.** One run each of the expected failure's case, on a loaded host. In 110 s, 139 of 500 puts ended. The
clients received 3.9 MB of redirects, 2.8 MB of acknowledgements, and 2.0 MB of results for the first gets, which no caller reads.
Without subscriptions to the next leaders, 435 ended. With a first retry after 10 s as well, all ended, but only after 93 s. Both
changes would slow the fail-over and still miss the deadline, so neither was kept.
