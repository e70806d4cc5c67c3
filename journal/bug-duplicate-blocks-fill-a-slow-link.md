# A catch-up filled a slow link with copies of one block

**Found by** a model's independent test of the core, on a link of 1 Mbit/s that the settings did not declare.

**Symptom.** After four puts of 1 MiB, the node received over 22 MiB and stayed behind. When another node crashed 100 s later, the idle
cluster halted for 125 to 205 s; at 0.5 Mbit/s, for over 12 minutes.

**Cause.** A block is never split, and needed longer than the longest sync timeout. Each retry queued another copy before the next block.

**Fix.** A source drops a sync response while its connection still carries one that starts with the same block. Once a large response
has arrived, a timeout covers twice the transfer at the fastest such rate, up to five longest timeouts. The cases now commit after 5 and 60 s.

**Limit.** Each source can still send one copy before the first large response arrives.

**Tests.** `test_sync_response_is_not_repeated_while_it_is_in_transit`, `test_block_that_needs_longer_than_any_timeout_is_awaited`.

**Cost.** One system call per sync response. A node whose every source was slow waits up to 30 s, instead of 6 s, for a silent one.
