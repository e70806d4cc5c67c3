# Thousands of signing sessions

## Problem

At 20,000 commands/s, 4,096 sessions sign 6,350 requests a second. Four live nodes committed a tenth of that load, and 150 simulated ones
on `wan` had a p99 latency of 41 s. A signature check takes 85 µs, so the signatures alone take 0.54 cores of every node.

## What each change gained

| Change | Why | Effect |
|---|---|---|
| A busy session's unasked bytes follow its own requests, and a sparse session's window has a request for each interval | Equal parts of 1 KB sent the busiest 200 sessions through offers in every round | With free CPUs and the multiproofs, the p99 on `wan` fell from 14.5 s to 3.6 s |
| A group's part is at least 64 KiB a session | As above, at the start and after each quiet block | With uploads ahead, 3.6 s became 2.0 s |
| One Merkle multiproof per reply | An acknowledgement had 384 bytes of path for each of 2,500 sessions | Not timed apart |
| Four threads check signatures | A block's 2,500 checks delayed each vote by 0.2 s | Threads that call PyNaCl gained nothing: 5.3 s of wall time for 3.9 s of CPU. One native call per 16 signatures gives 2.5 times the rate |
