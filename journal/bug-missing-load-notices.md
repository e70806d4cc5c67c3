# Clients lacked a load notice when they needed it

**Found by** a model's independent test of the fix in `bug-lone-client-backs-off.md`.

**Symptoms.** After 500 clients had exited, 500 new ones put once on undeclared links of 0.5 Mbit/s. The slowest took 98 s, and 305
missed the session deadline. In virtual time, clients also lost their backoff 120 s into an outage, and met its end with 1.8 times
their retry budget.

**Cause.** A node remembered its notices by session, so it took a new owner for informed. A client expired them by time, although no
node can renew one during an outage.

**Fix.** Each submit carries `known_active_count`, and a node that counts more sends a notice. The node's record of notices is gone,
and a lost notice is repeated too. `client/load_tracker.py` expires notices only at an acknowledgement.
The slowest put took 84 s (one run; 70 s without the earlier clients). After a link cut of 130 s,
400 clients on such links had all their answers within 29 s (one run).

**Tests.** `tests/client/test_load_notices.py`. The renewal test now uses a real client, because the client asks for the renewal.

**Cost.** One to three bytes per submit. Each submit that is in transit with a notice gets a notice of its own.
