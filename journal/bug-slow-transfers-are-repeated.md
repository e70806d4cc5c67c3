# A transfer that takes over 40 s on an undeclared link is repeated (open)

**Found by** a model's independent check of clients' records.

**Symptom.** 30 clients behind 4 Mbit/s each moved 1 MB, which is 63 s of the link. They moved twice as much, in 139 to 164 s.

**Cause.** Progress counts for `MAX_PROGRESS_US`. The second copy then halves the first one's rate.

**Considered, not built.** A longer limit moves the threshold, and lets one faulty node that sends slowly take the whole session deadline.
A session cannot tell that node from a shared link without a second transfer. A fix would compare the two and abort the slower, and
the transport cannot abort one frame.

**Test.** `tests/known_issues/test_shared_slow_client_link.py` is expected to fail.
