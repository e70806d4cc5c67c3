# Relays that run, and more of them

## Problem

The learned night's controls of `forged-messages` and `region-outages` were erratic, so their verdicts took hundreds of forks. A log of each
round (its plan, attempts, duration and last voter) showed four causes.

1. With f nodes out, leaders sent 24 stripes of which 6 restored the payload. Each relay on 1 Gbit/s thus sent 29 pieces of a sixth of the block, and the
   leader's own group received it twice. A megabyte cost 66 to 80 ms, for a load of 9.7 MB/s.
2. Without faults, four relays per group carried everything. In a region that fell to 200 Mbit/s, each needed 1.2 s for a round's copies.
3. The estimate of the loss followed a fault four rounds late. After a failed view, a leader often sent no parity, and failed the next one.
4. The expected number of pieces was rounded down, so any past loss cost one piece of parity for about 80 rounds.

## The rules

- **A packed layout.** While two QCs name the running nodes, the signers of the parent QC move to the start of their groups. A flag in each piece says so,
  and the header already has that QC. So no node inherits a list that a faulty leader could fill, and a node is back as soon as it votes. Relays serve the omitted
  nodes last. The packed layout has its own estimate of the loss. It replaces [counting the paths](every-vote-needed.md#the-cause-was-the-slowest-repair).
- **All fast relays.** Under BBR on long round trips, and in a packed layout, a leader uses each stripe whose relays all have over half of the median link.
- **A stalled round counts at once,** at its second repair. Under CUBIC it does not, because pieces also pause between flights.
- **The expected pieces are rounded** to the nearest number.

## Each change

Simulated runs of 120 s with the learned night's load and links, and a fault from 20 s on. A cell is the geometric mean of the mean latency, in seconds,
over seeds 1 to 4 at 150 nodes, or seeds 1 and 2 at other sizes. Runs near the capacity differ by a factor of two, so a change of under a fifth may be noise.

| Change | Case | Before | After |
|---|---|---|---|
| A packed layout with the old planner, which chose four stripes | f invalid signers; f silent | 10.1; 4.5 | 10.5; 4.8 |
| A packed layout with all its fast relays | The same | 10.1; 4.5 | 5.6; 3.3 |
| All fast relays under BBR | A region at 200 Mbit/s | 2.2, with 6 to 8 view changes and lags of 10 to 21 s | 1.3, with none |
| | Europe 100 ms further; a burst; no fault | 2.3; 1.9; 1.4 | 1.7; 1.6; 1.3 |
| | At 500 nodes: a fifth crashed; Europe; that slow region | 2.1; 2.1; 2.0 | 1.6; 1.7; 2.0 |
| | f withholding relays | 2.8 | 3.4 |
| A stalled round counts at once | f withholding relays | 3.4 | 2.2 to 2.7 |
| Rounding | `slow-quarter.toml`, eight seeds | 2.1 | 1.9 |
| All of them | f invalid signers at 700 nodes, 70 to 100 s | 24 | 9 to 15 |
| | f command forgers | 5.8 | 5.5 to 6.6 |

Whole controls at 150 nodes, with seeds 41 to 43, before the changes and at 1bca7e6d:

| Scenario | Mean latency, s | p99 | View changes | Longest lag, s |
|---|---|---|---|---|
| `forged-messages`, before | 5.6, 8.8, 6.2 | 46, 76, 57 | 53, 69, 57 | 8, 8, 9 |
| After | 3.0, 3.7, 3.7 | 20, 25, 26 | 62, 62, 61 | 9, 16, 12 |
| `region-outages`, before | 2.2, 2.1, 2.1 | 28, 26, 25 | 30, 23, 23 | 21, 17, 19 |
| After | 2.1, 1.8, 1.9 | 30, 22, 24 | 10, 12, 7 | 9, 10, 7 |

The p99 of `region-outages` is its partition of 30 s without a quorum.

## What it costs

- **The simulator's CPU without faults.** Each stripe is n messages. A run costs the same at 150 nodes, 26% more at 500 and 55% more at 1,000. With the six faults
  that were timed at 500 nodes, it cost 9% less. I chose the quieter runs, because the verdicts' trials cost three times as much as the first runs. Whether the
  trials fall by that much was not measured.
- **CUBIC at the default load with f nodes out** has 9 to 12% more mean latency. The likely cause is that smaller pieces leave smaller windows for the next round.
- Each zone's first round in a new layout is cold, and takes up to 2 s.
- **The simulator's memory.** A layout has reference cycles, and the simulator collects only the youngest generation, once per simulated minute. So the 32 cached
  layouts outlive their eviction. With 31% of 150 nodes crashed, 177 existed at once in a run of 120 s, and 434 in one of 600 s. One takes 32 kB, or 240 kB at 1,000 nodes.

## What failed

| Attempt | Result |
|---|---|
| An ideal layout, which knows the faulty nodes, with the old planner | f invalid signers: 6.6 s. The planner ignores the slowest quarter of a stripe's relays, and every group is needed then. |
| Packing only if two QCs are identical | 15 s. With 150 nodes and f out, a QC has 100 of 101 nodes. |
| Judging the leader's zone by all its nodes | Slow links miss QCs without any fault, so the layout alternated. Only the faster half counts now. |
| Further pieces of a packed round when the leader's group asks | Busy roots passed for lost ones, and the plan fell from 16 of 16 to 7 of 16. |
| 8, 12 or 16 stripes, to save messages | The slow region still had 1 to 9 view changes. At 700 nodes, 12 stripes were slower than 4 to 7 with a fifth crashed. |
| All relays only while pieces are lost | 17 to 25% more latency in three cases. The new stripes are cold exactly then. |
| Two pieces of parity in every round | No difference with two crashed nodes |

## Not built

- **Demoting relays that vote but withhold.** Only their receivers know, and they cannot tell a relay from its root. Reports to the leader would need about
  30 s to converge, and a list that outlives its fault would separate a run from its control for good.
- **Ending a view at its leader's invalid proposal.** This is the remaining cause in `forged-messages`. A third of the views fail after 2.2 to 3.5 s, and a
  good one commits about 65 MB in 4.5 s, so the capacity is 11 MB/s. A signal would end such a view in about 1 s. But the guard charges a forced timeout to
  the advice, and a faulty leader could withhold instead.
- **Catch-up from the node's own region.** A prototype gave the region the preference that a shared host has. A restarted node's lag fell from 3 to 1 s under
  CUBIC. With the learned load it fell from 3 to 5 s to either 1 or 4 s, probably because only the signers of the last QC qualify. That would make it
  depend on the leader's region, and so on advice.

## Whole runs

These are at 1bca7e6d, with seed 51 and no advice. Each acknowledged every command and kept every promise. The CPU time includes the checks, on a busy host.

| Scenario of the learned night | p99 at 150 nodes, s | At 1,000 | CPU-s at 150 | At 1,000 |
|---|---|---|---|---|
| `steady` | 2.2 | 2.2 | 44 | 101 |
| `bursts` | 3.2 | 2.9 | 48 | 110 |
| `leader-failures` | 2.5 | 2.5 | 47 | 108 |
| `fifth-crashed` | 7.9 | 3.3 | 56 | 123 |
| `silent-nodes` | 7.4 | 7.4 | 53 | 112 |
| `withheld-data` | 9.5 | 7.2 | 60 | 120 |
| `byzantine-leaders` | 6.2 | 6.1 | 48 | 102 |
| `disk-failures` | 17 | 19 | 48 | 122 |
| `forged-messages` | 36 | 61 | 78 | 201 |
| `region-outages` | 26 | 29 | 47 | 151 |

**With f withholding relays and 1 KB commands at 1,000 nodes, the p99 was 4.8, 10.4 and 3.4 s** for seeds 31 to 33, against a target of 5. In seed 32, the
leaders of two regions needed a further attempt in most rounds. The likely cause is that over a third of their roots are faulty, and the roots are always the same group.
Its first 150 s were as slow before these changes. Letting the estimate of the loss reach 70% instead of 56% made it slower. Choosing another group of roots was not tried.

Four advised peers did not change the mean time of 20 catch-ups: 3.33 s against 3.34. They moved single ones by up to 1.8 s either way, within a range of 1.5 to 6 s.
Every fork of an episode restarts the same node, so a verdict can confirm such a difference.
