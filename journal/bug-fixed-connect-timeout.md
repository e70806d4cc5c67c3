# No connection opened over a round trip above 3 s

**Found by** a model's independent test of the core, with a delayed link between two network namespaces.

**Symptom.** At a round trip of 3.2 s and a base timeout of 20 s, all nodes were at height 0 after 240 s.

**Cause.** Each connect was abandoned after 3 s. The deadlines of the handshake, of unacknowledged bytes and of silence were fixed too.

**Fix.** A connect, and then a handshake, may each take the longest round timeout. Beside a pending connect, a new attempt starts every 3 s, and
the first that opens is used. An open connection adds twice its handshake's round trip to its deadlines. The same case now commits a put,
and so does one with a round trip of 11 s.

**Rejected.** A single longer attempt, or a timeout that grows after failures. With either, TCP's backoff would delay the recovery from a
partition by up to half of the longest round timeout.

**Tests.** `tests/transport/test_long_round_trips.py`.

**Cost.** Two sockets per unreachable peer instead of one. Messages for it stay queued for the longest round timeout instead of 3 s. With a
longest timeout above 10 s, an unauthenticated connection lasts longer; their number has the same bound.
