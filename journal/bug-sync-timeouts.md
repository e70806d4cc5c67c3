# Sync timeouts were too long after a pause, and too short on a long path

**Found by** a model's independent test of the core.

**Symptom.** After one response that a pause had delayed by 52 s, a node waited 104 s for a later lost query. With a round trip
of four base timeouts, at which consensus commits steadily, a snapshot never arrived.

**Cause.** The first attempts added twice the measured delay without a limit. A download limited its timeouts to three base
timeouts, although a round's timeout can grow to the top of `guard.timeout_envelope_ms`.

**Fix.** The first attempts add at most one base timeout; their late responses still count. A download's limit is the larger of
three base timeouts and the longest round timeout. Beyond two base timeouts its backoff doubles, and sources' leases outlast that limit.

**Rejected.** A limit that follows the measured round trip would repeat the first bug. One that doubles without bound would
break the progress deadline after a long partition.

**Tests.** `tests/replication/test_sync_delays.py`.

**Cost.** None with the default timeouts. With a base timeout below a third of the longest, a slow source can hold a query longer.
`cluster.json`, version 3, has the new constant `max_timeout_us`, which `up` sets.
