# A silent source halts the cluster after a slow link has become fast (open)

**Found by** a model's independent test of the fix in bug-catch-up-under-load.md.

**Symptom.** A node lags behind a loaded link of 1 Mbit/s. The link becomes fast, and another node stops, so the quorum needs the
lagging one. Live, with a largest timeout of 2 s, 4 of 12 runs missed the progress deadline of 26.4 s, with gaps of 40 to 59 s.
None did before that fix. In 24 cases in virtual time, six gaps exceeded 50 s, up to 87 s. Before it, one did, with 52 s.

**Cause.** The download keeps its measurements of the slow link. The stopped source therefore holds each of its queries for five
longest timeouts, and no other source gets one meanwhile.

**Failed attempt.** Ignoring the link's delay and the postponed block queries once the node's round is two or three longest timeouts
old changed none of the six gaps. The next suspect is the timeout that `large_bytes_per_s` gives.

**Why the earlier fix stays.** Without it, a node does not catch up at all under a plain load of half its link. This halt ends.

**Also open.** The same test found a live node still at height 0 after 470 s, behind 1.5 Mbit/s with 200 kB put every 2 s. The cause
is unknown. Five similar loads in virtual time all caught up, so that case has no test.

**Test.** `tests/known_issues/test_stale_link_measurement.py`, expected to fail.
