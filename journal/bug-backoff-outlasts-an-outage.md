# Clients of a busy cluster noticed the end of an outage late

**Found by** a model's independent test of the fix in `bug-lone-client-backs-off.md`.

**Symptoms.** With hundreds of active clients, or one false `LoadNotice`, a put that spanned an outage of 27 s timed out at 60 s.
With 250, a get whose result was lost in a link cut was answered 114 to 133 s after the cut.

**Cause.** The backoff for congestion also applied to submits that no node had received. A get was repeated after six such intervals,
although redirects arrived at every view.

**Fix.** `client/router.py`. Congestion and an outage both silence the nodes, but an outage also closes the connections. During a backoff,
the library therefore submits again every 3 s to the leaders to which it has no connection. A redirect shortens the wait for a missing
result to the interval without a notice. The get is now answered 32 s after the cut; without other clients it takes 22 s.
With 200 live clients, the last put ended 7.9 s after a link cut, 4.4 s after a restart of all nodes, 2.7 s after one of two nodes, and
5.0 s after a pause (one run each).

**Rejected without a measurement.** An unconditional probe would draw a redirect from congested nodes, and each redirect causes more submits.

**Tests.** `tests/client/test_load_notices.py`. Its outage test replaces an expected failure whose network had no connections.
It allows 6 s after the outage instead of 33 s.

**Cost.** Up to three connects per client and 3 s during an outage. 500 first puts on undeclared links of 0.5 Mbit/s took 70 s, against
78 s before (one run each). A faulty leader that keeps its connection open and ignores a submit still costs a whole retry interval.

**Later.** A client that backs off now has a [home node](home-nodes.md), which it replaces if the connection has closed. That replaced
the probes above. A retry is one message instead of three, so the longest interval fell from 40 s to 25 s.
