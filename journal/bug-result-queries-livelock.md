# Large read results were asked for again while they arrived

**Found by** models' independent tests of the clients and of their histories. A model's review found the cost of a query.

**Symptom.** 80 concurrent gets of 100 kB on 4 Mbit/s never completed, and starved other sessions. So did 128 gets of
64 KiB when only the client's link was slow. Separately, 60 kB of result queries per node stalled a cluster for 73 s.

**Cause.** Every 1.2 s the client asked two more nodes for a copy. After six queries it repeated the gets, and ignored the
result when it came. A node built and encoded up to 8 MiB for each query.

**Fix.** Only the block's proposer sends results above 8 KiB unasked, after a notice of their size. Other nodes send the
notice alone, and the client fetches from one at a time (`client/downloads.py`). The timeout follows the size and the
measured rate, and a late result still answers its call. A node builds 8 MiB/s for one session's queries, and measures a
result without copying it (`node/result_delivery.py`). The second case now receives its 8 MiB once.

**Failed attempt.** Dividing the estimated rate by 4 at each timeout made four copies of 1 MiB on a link that needs 20 s
for one. With 16 it makes three. No timeout can tell a slow undeclared link from a dead sender, so the library also
reads its socket's progress, and waits while the frame advances.

**Cost.** If the proposer fails while it sends, the client waits 2.4 s plus 1 s per MiB, instead of 1.2 s.

**Tests.** `tests/client/test_downloads.py`.
