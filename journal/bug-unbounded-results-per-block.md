# Hashing one block's read results stopped commits

**Found by** a model that measured [the fix for many large readers](bug-many-large-readers.md).

**Symptom.** With 2,400 simultaneous readers of 8 MB each, a standing cluster on four cores committed nothing for 41 s.

**Cause.** A block's limits count the bytes of gets and not of their results, which were bounded only per session. Each node hashes all
results of a block in one step.

**Fix.** A leader omits each session whose results would take its block above 64 MiB (`replication/result_limit.py`).
The block is then full, so the omitted sessions go first in the next one. The leader has not executed its block's ancestors, so a get
counts with the longest value that its key has in the committed state, in those ancestors or in the batch. With up to eight reading
sessions in a block, nothing is looked up.

With 300 such readers and all processes on one core, in one run each, the commit gap fell from 25.2 to 2.2 s, and the slowest small get
from 46 to 6 s. The core still cannot deliver 2.4 GB in time: 10% of the large gets timed out at 120 s, against 42%.

**Rejected.** A limit in execution would change the state digests of stored blocks. A limit on the number of reading sessions would
throttle small gets.

**The voting rule.** At first only a standing cluster's correct leaders had the limit. A voter now computes the same bound, and refuses a
block above it. A certified block is still accepted, so stored blocks verify. A voter that has committed more than the leader computes
no higher bound, because a committed value was a pending one for the leader. One that has committed less can refuse a block near the
limit, which costs a view. An experiment declares its longest value, so its nodes look up no key unless the block's commands times
that length exceed the limit. `validity` recomputes each block's results.

**Test.** `tests/replication/test_hashed_results_per_block.py`.

**Cost.** A cluster returns at most 64 MiB per round, which is 168 MB/s by default. The guards do not know this limit, so they
can count the waits that it causes against an advised leader.
