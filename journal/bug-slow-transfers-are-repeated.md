# Slow transfers were repeated, and unneeded ones never ended

**Found by** a model's independent check of clients' records. The third symptom was a model's lead from reading the code.

**Symptoms.**

1. 30 clients behind 4 Mbit/s each moved 1 MB, which is 63 s of the link. They moved 52 to 79 MB, in 122 to 164 s.
2. A client that kept cancelling gets of 8 MB on 0.5 Mbit/s accumulated their results on its link.
3. After one lost result, a node that announced a result and stopped in its middle delayed a get by 66 s. On declared links of
   1 Mbit/s, a notice that overstated the size got 134 s.

**Cause.** The client could not abort a transfer. It therefore trusted progress for 40 s only, and the second copy then halved the
first one's rate. It also took each expiry for a slow link, although it could see that nothing arrived.

**Fix.** `client/transfer_progress.py`. The library samples its connections twice a second. After 20 s it starts a second copy, and
resets that connection after 2 s unless the copy is much faster. The first transfer must then end within twice the copy's estimated
time, or it supersedes no other: a faulty node could otherwise seem almost finished for ever. Unneeded results and uploads are reset too,
which replaces the pause after cancelled gets. A result that does not advance gets the timeout of the declared rate, for the smallest
size that any node has announced.

A node's `TCP_USER_TIMEOUT` of 10 s also closed up to 16 of the 30 lossy connections in the middle of a result. Toward sessions, which
reconnect by their own timeout, it is now 60 s. The first case moves 35 to 40 MB: puts took 77 s, and gets 81 to 82 s in three runs.
The replaced pause had also let one node's false notice block small calls for 40 s. With that tester's script they take at most 2.8 s.

**Failed attempt.** A comparison every 20 s moved 40 MB, in 82 to 88 s. The interval now grows to 60 s.

**Tests.** `tests/client/test_slow_transfers.py`, `tests/transport/test_client_abort.py`.

**Cost.** Each comparison takes about 1 s of the client's link, and a node builds the result once more. A reset loses the small replies
behind the frame, until the next retry. A value that needs more than the session deadline on its link still misses it.

**Still open.** Nodes do not forward requests, so an upload that outlasts a view waits until its node leads. In virtual time, puts that
need 63 s of the link take up to 79 s with 7 nodes, 83 s with 13 and 132 s with 31; before, each size exceeded 230 s.
`tests/known_issues/test_slow_upload_to_many_nodes.py` is expected to fail.
