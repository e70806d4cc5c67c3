# Repairing pieces, and what faults cost the simulator

## Problem

Learned runs with faults cost twice their budget, spilled gigabytes of snapshots, and had random stalls that took many trials to tell from harm.
Timing each fault alone, for 60 s of 100 at 450 nodes, showed where. A fault-free run took 7 CPU-s.

| Fault | CPU-s | Largest part |
|---|---|---|
| One region at 200 Mbit/s | 62 | 40,000 responses of catch-up; 1.9 GB spilled |
| f equivocating nodes | 29 | Pieces |
| A healed partition; a fifth restarted; f silent | 22; 20; 18 | 140 to 160 responses per node in the first two |
| f forging nodes; a fifth withholding | 20; 16 | Pieces |
| The other twelve | 7 to 13 | |

All figures are simulations on a host with a load of 40 to 100, so CPU times vary by a third. Counts of steps do not.

## The rules

A node whose pieces stop asks, in turn: the next group for pieces, the one after it, the next group for a whole copy, the roots for pieces, and
the second group for a whole copy. If the round is certified and those have failed, or no piece has come at all, it *suspects its zone* for two
timeouts and makes one more pass in the next zone. After six rounds in a row that no repair has completed, it pauses its repairs. A relay answers each requester once for each of the last four rounds.

## Each change

| Change | Case | Before | After |
|---|---|---|---|
| A snapshot that many nodes fetched is spilled once, in files of its own | The region at 200 Mbit/s | 1,918 MB in 60 s | 25 to 81 MB in 40 s |
| The repairs above; a withheld round is not awaited once a later one has arrived | The same, three seeds | 23 to 28 CPU-s; lag 20 to 25 s | 4 to 8; 7 to 10 s; nothing spilled |
| A further range waits for its full size | A healed partition | 11,500 responses | 9,000 |
| Four sources until one is late or distant | The same | 9,000; lag 4.6 s | 6,700; 4.9 s |
| Repairs pause while they keep failing | A fifth of 300 nodes 800 ms away | 18 CPU-s; lag 18 s | 13; 9 s |
| Each source's queued bytes are a field, and scans end early | The same | 370 to 510 µs a response | 200 to 300 |
| A source's round trip is bounded by that of the nearest one | 3 MB behind 0.4 Mbit/s, seven rates | 70 to 80 s | 69 to 73 s |
| Stripes are planned for the mean of eight blocks | Default load under CUBIC, no fault | 4.5 queries a round | 0.4 |
| | The same with loss or withholding, 12 runs | 35 view changes; mean lag 3.5 s | 25; 2.3 s |

[With f nodes out](every-vote-needed.md#the-cause-was-the-slowest-repair) and [the window's target](congestion-window.md#a-target-that-allows-for-distance)
have their own entries.

The region's relays had queues of 10 s, so a round's first piece came after its repairs were over. Its nodes then awaited each round for up to 31
more, by which time the sources had pruned it. The queries without a fault came from stripes that the previous round had not used: those were cold,
and a round trip late.

## Slow links starved

A study of unequal nodes found a broken `progress` promise that these rules had caused. A quarter of 31 nodes on `wan` had 100 Mbit/s, and the load took 37% of that.
The slow nodes missed each QC, so leaders planned more parity, which filled their links, and their repairs from another zone added copies. The table has the longest lag
in 180 s, without advice.

| Rules | Seeds 1, 2, 5 and 7 | The learned `silent-nodes` at 150 nodes, 360 s: mean; p99 |
|---|---|---|
| Before this entry | 33, 14, 67 and 2 s | |
| As above | 168, 132, 156 and 167 s; all fail | 1.9; 6.3 s |
| No plan around absent relays | 137 and 91 s in the first two | |
| No repair from another zone | 130 and 36 s in the first two | |
| Parity is limited to what the slowest link carries, and no other zone is asked if that is under threefold | 7, 22, 14 and 2 s | 2.9; 16.5 s |
| **The same, but only while under a third of the slowest nodes sign the QC** | 80, 13, 11 and 7 s | 1.9; 6.3 s |

With f nodes out, the slow nodes do sign, and need the parity. Equal links are never limited. The chosen rule passed `progress` in 12 of 12 seeds. In seed 1 it is still
worse than before this entry, with a mean latency of 9.0 s against 3.5.

A review over 24 seeds found no failed promise, and the cause of the long lags. With four or five stripes, the limit of twofold parity still fills a slow link.
Its queue reaches 10 s and drops pieces, and the node then needs a snapshot through what little is spare. The table has the eight worst seeds of those 24.

| Rules | Longest lag, s |
|---|---|
| As above | 80, 13, 11, 9, 10, 10, 13, 5 |
| With [the packed layout's rules](packed-layout.md) | 3, 30, 7, 5, 54, 15, 2, 45 |
| And slow nodes ask for no whole copies; or for nothing | Up to 51; up to 70 |
| **Instead, one piece of parity among fewer than eight while the limit applies** | 9, 11, 11, 5, 10, 10, 7, 5 |

Sixteen fresh seeds then lagged by at most 6 s. The price is a mean latency of 5.7 s instead of 4.7, for all these changes together, if 15% of the nodes also withhold payloads.
Merging zones that have few fast nodes, and using no stripe that has a slow relay, gained nothing. Applying the limit whether or not the slow nodes sign doubled
the latency beside f withholding relays. The slowest link may be that of one node, whose absence then limits every leader's parity.

## What failed

| Attempt | Result |
|---|---|
| Asking for a certified round's pieces in a cluster of one zone | The relays that were still sending sent copies. A distant node lagged 28 s instead of 3. |
| Awaiting nothing once the first gap has stalled | It also gave up the newest rounds, whose pieces were on their way. Only that gap is overdue now. |
| A first gap is overdue 1 s after its last piece, at any lateness | Of 200 nodes 800 ms away, one lagged 61 s. Twice the recent lateness gives 16 s, but raises the longest lag of the region at 200 Mbit/s from 10 to 16 s. |
| Learning lateness only from the node's own relays | No difference in 15 runs |
| Full ranges on thin links too | 76 to 80 s instead of 73 in the case above |
| One range in flight until the first late response | A quarter fewer responses, but 2 s more lag |
| Pieces of three flights under CUBIC, in a stable number | 15% less CPU without faults, but 3.6 times the lag with loss and withholding |
| Colluders pass one copy of a piece to both of their instances | No fewer steps |

## Not built

Under faults a piece meets 11 to 18 states, or 37 beside equivocators. They differ in the voting history (7 to 11 values), the held blocks and
the pacemaker. `orphans` and `retained_generations` have 1.2 to 2.9, so making them variables would gain little.

A kernel program that reads no state could handle the pieces that neither open nor complete a round. Pieces are 8 to 11% of most runs with faults and
21% of `forged-messages`. Timed apart, the correct nodes' steps of pieces that change no state are 3% of a run without faults, 3 to 5% beside withholding,
forging or equivocating nodes, and 9% with replays or a lossy region. That bounds the gain. It would be larger with many nodes on slow links,
which each have their own state.
