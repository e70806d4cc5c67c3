# One host that dropped packets delayed every other host's `up` by the largest timeout

**Found by** a model's independent test of the operator's tools. The fix of `bug-probes-on-long-round-trips.md` caused it.

**Symptom.** With a largest timeout of 60 s and a start timeout of 20 s, a restart took 67 s, during which the cluster had no quorum.

**Cause.** Each query waited for every TCP handshake before it asked any peer, and the start timeout bounded none of them.

**Fix.** A query asks each peer once its handshake has ended. After its usual timeout, it awaits the pending ones only if it lacks
answers: one for the time zero, otherwise a quorum. A probe of `up` or `status` takes at most a quarter of the start timeout, because no
start succeeds over a longer round trip. `recover` keeps the largest timeout, because it must not miss a running node.

**Rejected.** Ignoring the slowest f peers: the second host to start has only the first to ask.

**Test.** `test_host_that_drops_packets_does_not_delay_a_start_by_the_largest_timeout`.

**Cost.** The same restart takes 11 s on busy cores. If no other host runs, the dead one still delays `up` by one probe, 6 s by default.
Without a running quorum, a first start waits for one more.
