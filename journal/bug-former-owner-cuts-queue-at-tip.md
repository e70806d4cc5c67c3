# A former owner's request still cut a session's queue

**Found by** the model that wrote bug-batches-and-forwards.md. A model that tested the clients showed it on live nodes.

**Symptom.** While a faulty node forwarded a dead owner's requests, the new owner's slowest put took 1.6 to 1.8 s instead of 0.8 to 1.0.

**Cause.** A request above the committed head's successor, and up to the tip's, was compared with nothing. It replaced the held one, and cut the queue.

**Fix.** Such a request is skipped if the held queue extends the tip and it does not. A request that extends the committed head still replaces
the queue, because that is how a new owner displaces a dead one.

**Test.** `test_former_owners_request_replaces_none_that_extends_the_tip`. **Cost:** none measured.
