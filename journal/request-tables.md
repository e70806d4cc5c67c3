# Requests as tables

## Problem

At `66a7e1c` the command path and its check took 6.4 of the 12.1 ms of a simulated round. Tuning had
stalled (`command-path.md`): most of that time was Python that ran once per request or reply, about
100 times a round, and batching those calls gained nothing while each request stayed an object. With
256 sessions a round took 76 ms.

## Roofline

A compiled skeleton does the required work of a round in 1.0 ms: it generates, hashes, admits,
executes and acknowledges 8,000 commands of 16 sessions, takes the snapshots, and checks the reads. It
has no network, retry or refusal. That figure is from a machine on which the old path took 5.2 ms, so
it is a fifth of the old path.

## Method

Figures are CPU ms per 400 ms round of one arm with its checks, with 150 nodes, for 240 or 280 s.
Versions ran in turns on one core of a 32-core VM at a load average of 30 to 55, so figures are
comparable only within a row. *LAN* is the night's `steady`, and *WAN* its `bursts`, with five regions.
*Large* has 2 million keys with Zipf exponent 0.8, and 80% of commands with 64 B, 15% with 512 B and 5%
with 4 kB.

## Design

| Question | Choice | Why not the other |
|---|---|---|
| Where are a request's bytes? | A row holds their addresses, and a parallel array holds their owners. | Tables with their own byte columns copy a block's payload at the client, the mempool and the proposer. A buffer that requests share would let one small admitted request retain a whole large message. |
| What do nodes store and send? | The same `Request` objects as before. A live node derives the table, and a simulated message holds the table itself. | A columnar format needs a migration of every log, and stored blocks have to keep their digests anyway. |
| Are tables mutable? | Requests are immutable. A client gathers a new table at each change, and a mempool appends to rows that its versions share. | With rings, every fork, message in flight and block would need its own copy. |
| How are they hashed? | A `ContentScheme` works on a table at a time. The exact one loops over BLAKE3 calls; the modelled one is a kernel. | A kernel cannot call the BLAKE3 or xxh3 packages, so the modelled hash is a 64-bit sum of mixed words. Snapshot chunks keep BLAKE3, which is 0.05 ms a round. |
| Which messages are shared? | Replies, among the sessions that name one group. Each `Submit` stays a message on its session's own link. | A shared `Submit` would let one session alter another's subscription. |
| Results | One table per block. A session's window is computed when a proof or a snapshot needs it. | A table of all windows would be copied for every block. |

Refusals, retries, result queries, expiries and the takeover of a session stay in Python, on the same
tables. The plan was to land a slice at a time. The modelled digests tie the clients, the nodes and the
checker together, so all three changed in one commit, and the gains below come from switching parts off.

## Gains

| Change | Load | Without | With | Own gain |
|---|---|---|---|---|
| All of `68bde2b` | LAN | 11.92 | 6.81 | 5.1 |
| | WAN | 16.23 | 11.66 | 4.6 |
| | 256 sessions | 75.5 | 16.0 | 59 |
| Of that, the modelled digests and signatures | LAN; WAN | 13.52; 15.62 | 7.24; 9.03 | 6.3; 6.6 |
| Of that, replies per region and not per session | LAN; WAN | 9.05; 10.82 | 7.24; 9.03 | 1.8; 1.8 |
| Of that, values from one pool and not from a stream | LAN; WAN | 7.84; 9.83 | 7.24; 9.03 | 0.6; 0.8 |
| A compiled wrapper instead of ctypes (`native-kernels.md`) | LAN; WAN | 7.69; 11.31 | 7.06; 9.94 | 0.6; 1.4 |
| Values stay in their requests; no join before a snapshot; batches of submits as slices | LAN; WAN | 5.70; 9.02 | 5.62; 8.54 | 0.1; 0.5 |
| | Large | 12.45 | 9.39 | 3.1, and 97 MB |
| Prefetching generated commands and index entries | LAN; WAN | 6.90; 9.90 | 6.77; 9.78 | 0.1; 0.1 |
| The mempool appends, and sorts only when it is read | LAN; WAN | 5.63; 9.55 | 5.83; 9.15 | By timers around the mempool: none; 0.17 |

The three parts add up to more than the whole. Tables with BLAKE3 are slower than the old path: each
generated row becomes a `Request` and then a row again, and the checker now hashes every request, where
it used to hash one block in 16. So the tables gain nothing by themselves. They make the other three
changes possible.

Against `66a7e1c`, with the other changes of `f68db5c`, on three fresh seeds each:

| Load | `66a7e1c` | `f68db5c` | Ratio |
|---|---|---|---|
| 256 sessions, 120 s | 64.6, 52.9, 64.1 | 12.0, 10.0, 11.5 | 0.18 to 0.19 |
| Large, 600 s | 18.4, 17.9, 21.0 | 8.6, 7.7, 9.4 | 0.43 to 0.47 |

## Costs

- **Live CPU is unchanged.** With 16 nodes for 25 s, both versions at once, a node's round took 12.04,
  12.28 and 11.71 ms before, and 12.01, 12.10 and 12.24 ms after. The load generator took 1.45 to 1.58 s
  before, and 1.58 to 1.71 s after. A node had 53 MB instead of 49, before the overlay was removed.
- **Checking a live run or an earlier release's result** takes about 1.7 ms a round for `validity`,
  instead of 0.8.
- **The first compilation** takes about 35 more CPU-seconds, in parallel, and 25 for a live run.
- **The source grew** by 2,300 lines. A kernel takes about twice the lines of the Python that it replaces.
- **Latency is unchanged.** In the night's ten scenarios for 400 s with ten seeds each, the controls' mean
  and p99 were within 0.2% of the previous commit's. The exception is `forged-messages`, at 0.7% and 1.3%
  lower. With 256 sessions the mean is 1% lower, because a leader sends 2 replies a round and not 512.

The same comparison of `9f26bcb` with `6577a44`, the last commit before any speed work, scaled each
scenario to 600 s, so that all of its faults occur. The means are 0.994 to 1.001 times the earlier ones,
and p99 0.997 to 1.007 times, but 0.973 in `region-outages`. No promise failed in those 200 runs.

A run's directory is 0.62 to 0.71 times as large, because a modelled digest has 8 bytes that are not zero.

## Wrong guesses and failures

- The kernels were expected to dominate once they existed. Converting their arguments cost as much as
  the Python around them, 0.7 µs per array.
- The first modelled hash was to multiply each word once. Two flipped top bits then cancel in the sum
  half of the time, so it multiplies twice, and a test tries all pairs of bits.
- The overlay of written values was carried over without question. A node keeps every block since its
  snapshot, so the overlay was a second copy, and its allocator could go. The same idea in the checker
  first returned wrong results: with exact digests, the hashed table holds temporary copies of the values.
- A mempool and subscriptions that kernels change in place saved 0.26 ms in the WAN by the same timers.
  But a step must give the same result when it is repeated, and the test of that failed.
- Numba failed to infer types in two kernels that used `:=` in a condition, without naming a line.

## Where the time goes

| Stage, from a sampled profile | Before, LAN | LAN | WAN, `withheld-data` |
|---|---|---|---|
| Generate, sign, route and transmit | 2.05 | 0.44 | 0.54 |
| Admit and prune | 0.81 | 0.22 | 0.80 |
| Select and validate | 0.51 | 0.16 | 0.18 |
| Execute, with snapshots | 1.29 | 0.49 | 0.56 |
| Build and verify replies | 0.96 | 0.30 | 0.83 |
| The `validity` check | 0.77 | 0.14 | 0.21 |
| Total | 6.39 | 1.75 | 3.12 |

In the LAN the path is 0.27 times its old cost, against the skeleton's 0.19. Half of it is kernels and
hashing, which wait for memory: resolving a block's keys takes 75 µs alone and 190 µs in a run.

In the WAN each region's requests reach the leader at their own time, so a round has 21 steps that admit
requests instead of 4.5, and five sets of replies. Those steps also cost the simulator about 1 ms beyond
the table. Merging them would delay some requests, and so change the model.
