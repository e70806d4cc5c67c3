# A lagging node awaited withheld blocks for too long

**Found by** a model's independent test of 47fbe21, which caused both regressions.

**Symptom.** One of four nodes withholds payloads from a restarted one. Behind 1.6 Mbit/s, that node stayed a minute behind.
At a round trip of 1.2 s, with a quorum that needs the node, commits stopped for 45 s instead of 18 s.

**Cause.** Any late proposal, even an empty or unsigned one, raised the wait for missing proposals to twice its delay. That delay was
overestimated, because it was measured against an upper bound for the height. Rate probes for blocks under 1 MiB never have their round
trip subtracted, so a fast link is measured as slow.

**Fix.** Only a verified proposal counts, its delay is measured by round, and it adds no more to the wait than a duplicate block of its size.
The halt on a long round trip is open.

| Virtual time | 927dc20 | Before the fix | After |
|---|---|---|---|
| Longest lag, 1.6 and 3 Mbit/s, 12 runs | 10-31 s | up to 98 s (the finder's runs) | 11-29 s |
| Longest halt, 1 MB values, round trips of 1 and 1.2 s, 8 runs | 11-25 s | 11-45 s | open |
| The same, 100 kB values, 1.2 s, 4 runs | 17-20 s | 26-38 s | open |

**Failed attempts.** Verifying and measuring by round alone left lags of 85 s, also when committed proposals were ignored.
Ignoring a source's notices while its last one is undelivered changed none of the 12 halts.
Subtracting the notice latency from small probes gave 11-25 s and 17-39 s in the last two rows. But one node then never committed a block
of `test_advised_withholders_do_not_eclipse_a_node` in the run's last 66 s. The cause is unknown.

**Tests.** The case `withholder-slow-link` of `tests/faults/test_catch_up.py`. The last two rows stayed open, and
[the rewrite](catch-up.md#the-rewrite-ranges-under-one-window) has since fixed them without congestion control.
Under CUBIC the lagging node has its blocks after 5 s, but commits still halt for 33 to 80 s. A round with 1 MB can take
17 s there, so the case is outside the capacity condition. That test is in `tests/known_issues`.

**Under CUBIC.** Withholding was not the cause. A cold megabyte needs seven flights, 8.4 s with its vote, and the longest timeout is 6 s.
Each leader proposed the same request again, and each node fetched it again, until eight failed views forced an empty block. Now a node
takes the requests from a failed view's block with the same payload digest, and the leader follows such a block with an empty one, which
commits it. Over seeds 5 to 14 the longest halt fell from 32-86 s (median 47) to 23-44 s (median 32). The two changes were not
measured apart. The rest is views of 7 s each: a faulty leader's, the restarted node's abstention, and one or two for the first transfer.

**Cost.** During a download, proposals of committed rounds are verified too. A withheld block still costs several round trips.
By reading, a faulty node that repeats large signed proposals can still raise the wait on a slow link to the time of 16 MiB. Not measured live.

**An independent test of the fix.** Live, the lag fell from 62 and 73 s to between 22 and 47 s. The gain is only against replayed messages:
at half of the link's capacity, a withholder still causes simulated lags of up to 145 s. Catch-up at four fifths of it is up to 17% slower.
