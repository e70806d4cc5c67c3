# A tenth of gets took five rounds

**Found by** models' independent tests of the clients and of their histories.

**Cause.** A get's result is certified after its acknowledgement. If the leader changed in between, the session had no
open request, and so sent the new leader nothing. Only a retry 1.2 s later obtained the result.

**Fix.** A session that awaits only results subscribes to each new leader, with a query for the oldest one.

**Cost.** One small message per such session and view.

**Test.** `test_get_takes_at_most_three_rounds_at_any_point_of_a_view` in `tests/client/test_downloads.py`.
