# Striped payloads

The leader and each relay sent √n whole copies. At 1,000 nodes on `wan`, that carried 6,100 commands/s of 1 KB, 2% of a
link, even without a model of TCP. With one, the default load's median latency doubled, because each leader's
connections to its relays are cold.

**Decision: signed pieces over a fixed layout, parity for the observed loss, and uploads that go ahead to the next
leader.** docs/internals/consensus.md has the rules, and docs/guide/results.md the current figures.

The figures below are single simulated runs of 60 to 130 s with 1,000 nodes and seed 1, unless they say otherwise. The
cold start sets their p99. "Unequal" is 512 B commands on links of 300 Mbit/s, 1 and 10 Gbit/s. Latencies are p50 / p99.

## The design, and what it was chosen over

| Question | Choice | Alternative, and why not |
|---|---|---|
| Inconsistent encoding | Compare the decoded requests with the header's payload digest | Encoding again at each node makes all nodes agree on whether the pieces were valid. Safety does not need that, since a vote needs the payload, and it costs an encoding per node. |
| A piece's proof | The leader's signature | A Merkle root in the header changes stored blocks, and needs all parity before the first piece leaves. A signature costs 85 µs per piece. |
| A piece's index | It follows from the sender | With an index in the message, the simulator records each step once per stripe. |
| Layout | Fixed by the seed and the links | Rotation by view makes every connection cold. Faulty roots are bypassed by the leader's last attempt instead. |
| Levels | Leader, root, relay | A head per region saves one copy of five, but 30% of the pieces survive f faulty nodes instead of 44%. |
| Advised peers | Second roots | As the only root of a stripe, one faulty advised peer would delay every node. |
| Library | PyECLib with ISA-L | `reed-solomon-leopard` and `zfec` have no wheels for Python 3.14, and `zfec` none for aarch64. For 8 MiB as 8 of 24, ISA-L encoded in 31 ms and decoded in 12; leopard took 46 and 84. |

A prototype modelled only sizes and times, with 16 stripes that rotated by view and no TCP for clients. It stalled for
43 s once at 150 unequal nodes, and had a p99 of 8 s without faults and 84 s in `withheld-data`. Its binomial trees, and
its stripes without parity, collapsed under withholding.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Stripes | Default load, CUBIC, 150 nodes, 30 minutes of `bursts` | 2.2 / 10.1 s | 1.2 / 2.3 s |
| | The same in `withheld-data` | 2.4 / 17.8 s | 1.2 / 4.6 s |
| | The same in `region-outages` | 4.6 / 82 s | 1.3 / 20 s |
| Under BBR, one number of stripes for all sizes | 1 KB | Rounds of 0.4 to 1.6 s | 0.4 to 0.57 s |
| Up to 31 stripes under loss, and less margin | 1 KB, f withholding relays | 11.4 / 23.5 s | 3.4 / 17.0 s |
| A whole copy from the next group as the third fetch | The same | 3.4 / 17.0 s; lag 21 s | 2.9 / 14.1 s; lag 6 s |
| The leader's group reports a loss | The same, longest gap | 5.5 s | 1.8 s |
| Uploads go ahead | 1 KB | 2.1 / 7.0 s | 1.2 / 3.6 s |
| | 100 Mbit/s | 1.6 / 3.2 s | 1.4 / 2.5 s |
| At least four stripes, and more on idle connections | Unequal, 450 nodes | 1.5 / 9.9 s | 1.2 / 5.7 s |
| Relays adopt the groups of absent ones | Unequal, f silent for 100 s | 37 / 59 s; 90% acknowledged | 18 / 34 s |
| The slowest links are served first | The same | 18 / 34 s | 12 / 25 s |

The first three rows include the uploads that go ahead, which few sessions use at that load.

## The night's scenarios on unequal links

These are 30-minute runs without advice, mostly before the leader schedule skipped dead leaders. The runs with 150 nodes
have seed 1, and precede the adoption of groups. Those with 1,000 have seed 11. A cell has the acknowledged share and p99.

| Scenario | 150 nodes | 1,000 nodes |
|---|---|---|
| `steady` | 100%; 1.9 s | 100%; 2.6 s |
| `bursts` | 100%; 3.4 s | Not run |
| `leader-failures` | 100%; 2.8 s | Not run |
| `withheld-data` | 100%; 8.8 s | 100%; 8.8 s |
| `byzantine-leaders` | 100%; 13 s | 100%; 11 s |
| `fifth-crashed` | 100%; 15 s | 100%; 14 s |
| `disk-failures` | 100%; 24 s | 100%; 18 s |
| `region-outages` | 100%; 24 s | 100%; 31 s |
| `forged-messages` | 100%; 85 s | 99.96%; 112 s |
| `silent-nodes` | 97.0%; 141 s | 98.0%; 139 s |
| `silent-nodes`, with dead leaders skipped | 97.4%; 140 s | 100%; 21 s |

With f nodes out, every vote is needed, so the links of 300 Mbit/s carry barely more than the load, and each failed view
leaves a backlog. At 150 nodes each region has one group, so no neighbor adopts it, and parity adds to those links.

## The simulator's cost

On a machine with twice as many runnable processes as cores, a fault-free block with all checks cost 25, 38 and 48 ms at
150, 450 and 1,000 unequal nodes. With 12 stripes it cost 53 ms, and with f withholding relays 113 ms. In a profile of
1,000 unequal nodes, the pieces' steps were 14% of the time and the whole kernel 12%. The sessions' submits and replies were 30%.

A round records about 20 steps for pieces, one per branch and class of equal nodes. Flags in place of the relay's branch
saved a fifth of them and no time. Lagging nodes each form a class: in `region-outages` at 150 nodes, pieces take 41 steps
per block and a fifth of the run. Only the first and the last piece depend on the state, so a step that the simulator
shares across states would remove most of that.

## Wrong guesses

- The best number of stripes for each block was expected to be best overall. Each change of it opens cold connections,
  and one cold stripe delays the whole block.
- The relays were expected to be the only bottleneck. Once rounds took 400 ms, the second block of each view was nearly
  empty: the sessions' backlog was still in slow start to the new leader.
- Parity was expected to cover crashed relays. With f of them every group must decode, and with four stripes some group
  always has lost three. The parent QC names those relays, so their neighbors take over.
- A late QC was expected to be a good sign of loss. It cannot be told from slow start for over a second.
- Seven stripes were expected to beat four on unequal links with f silent nodes. They gave 17 / 31 s against 12 / 25 s.
- A second root for each root that is absent from the parent QC doubled the leader's bytes whenever the QC ended within
  its region. Absence now counts only in a group of which a third has signed.
- Exploration found a stall of 63 s at a round trip of 1.9 s, where each repair costs more than the timeout allows. Hence
  the return to whole copies after two views without a commit.
- `np.unpackbits` was expected to pad any array with zeros. For the genesis QC's empty bitmap it returns uninitialized
  memory, which made runs differ.

## Limits

- The simulator shares one object among all pieces of a payload, and models their decoding. Only scripted tests and live
  runs exercise the real code.
- A faulty leader can overstate `sent_count`, and so make later leaders send the parity of f withholding relays.
- A region with one group has no neighbor nearby, so it relies on parity and on fetches from other regions.
- Uploads went ahead only to the baseline leader, which was [unfair to advised ones](uploads-ahead.md).

## The rules at 87b7b85d

Only the roots' connections cross regions, and every leader of a region uses the same ones, so they stay warm. The
leader signs each piece, and takes the fewest stripes that are nearly the fastest. It adds Reed-Solomon parity for the
fraction of recent pieces that its own relays did not bring. A node accepts decoded requests only if they match the
header's payload digest, so an inconsistent encoding does no more than withholding. A node whose pieces stop arriving
asks other groups, and then fetches a whole copy. Advised peers become second roots of up to a quarter of the stripes.
