# The learned night's load when every vote is needed

## Problem

With f nodes silent, or sending invalid signatures, a QC needs every other node, including those on 300 Mbit/s. At 150 nodes the
control of `examples/learned-night/silent-nodes.toml` then commits about 17,000 of 20,000 commands/s, and its p99 is 128 s. That
of `forged-messages` has a p99 of 86 s. Both acknowledge over 99.5% in 30 minutes, and keep every promise.

A log of each proposal shows three causes. A root and a relay are each faulty with a probability of a third, so leaders send 22
pieces where 8 restore the payload. That leaves a slow link 13.6 MB/s of payload, for a load of 9. Any round takes at least
0.6 s, because some group must fetch pieces, and the window's target of twice that time allows only 7 MB. Each view also
spends its first round on the window's probe.

## Options

Single runs with 150 nodes and seed 508, with the fault from 20 s on. A cell has the share that was acknowledged 5 s after the
load ended, and the mean latency. None was kept.

| Option | `silent`, 200 s | `invalid-signature`, 200 s |
|---|---|---|
| Unchanged | 72%; 33 s | 69%; 34 s |
| No probe | 84%; 32 s | 63%; 37 s |
| A target of three times the shortest round | 88%; 23 s | 80%; 24 s |
| That, and relays that are absent from the parent QC swap with signers of their group | 85%; 19 s | 65%; 33 s |

The larger target is the best of these, but still does not carry the load, and its cost on thin links was not measured.

## Wrong guess

With f nodes out, the parent QC names exactly the live ones, so swapping was expected to remove both the parity and the repairs.
It lowered the expansion to about 1.5. But each swap opens a cold connection between regions, and as the loss estimate falls, the
number of stripes changes, which opens more. In 90 s, swapping in every round raised the mean latency without faults from 1.4 to
2.6 s, because a QC omits a third of the nodes anyway. Swapping only if every zone has absent relays still raised it from 2.1 to
3.0 s with a fifth crashed. A layout that adapts must therefore change rarely, such as after many QCs agree.

## The cause was the slowest repair

A log of each round showed QCs after 1.3 to 1.6 s for blocks of 0.1 MB, always 130 ms after the leader's overdue second attempt. The mean
throughput had hidden that. The layout is fixed, so the same group lacked the same stripes in each round, and asked the same dead relays
for them. The leader heard only its own group, so it never learned. The window took those rounds for congestion, and fell to 100 kB.

- **The leader counts the paths.** If two consecutive QCs agree, reach into every group and omit nodes of its own zone too, they name the running
  nodes. It then computes how many pieces each number of stripes brings to the worst group, and sends no stripe that has no running root.
  The layout does not change, so no connection becomes cold.
- **The fourth repair asks the roots,** which hold every piece that exists.
- **Any further attempt raises the leader's estimate of the loss,** also one that its timer caused.

These are mean latencies in seconds over 70 s, with the fault from 20 s on, for seeds 1 to 3. The three changes were not measured apart.

| Fault of f nodes | Before | After |
|---|---|---|
| `silent`, 150 nodes | 14.0, 7.9, 23.4 | 5.2, 3.0, 10.5 |
| `silent`, 450 nodes | 3.8, 9.2, 2.9 | 3.4, 6.1, 2.0 |
| `invalid-signature`, 150 nodes | 15.4, 12.7, 25.0 | 9.4, 11.8, 13.2 |
| `invalid-signature`, 450 nodes | 17.6, 9.8, 10.3 | 17.0, 8.1, 10.1 |

The four whole controls of `silent-nodes` with 150 nodes then acknowledged every command, with a p99 of 10, 17, 21 and 38 s. That was before
[the window's target](congestion-window.md#a-target-that-allows-for-distance) rose.

What failed:

- At most seven stripes, all on the fastest links: 17% more mean latency over 16 runs. With parity only for lost roots, 33% more.
- Waiting a round trip for a distant neighbor before the next repair: 9% more, so it applies only to a suspected zone.
- Two agreeing QCs alone. With equal distances the same live nodes are last in each round, and parity never ended.
- At least six data pieces wherever parity exceeds a half. The planner omits the slowest receivers' links, so it can prefer 3 of 7 pieces, at 100 ms
  per MB, to 7 of 24, at 70. That seed's whole run had a p99 of 86 s. The rule cut its mean latency over 120 s from 25 to 5 s, but doubled that
  of another seed, and left three as they were. A term for those links in the planner's model is the next thing to try.

A leader with invalid signatures answers probes, so a third of the views still fail. A round costs about 0.55 s and 65 ms per MB, so such
a cluster carries the load only with blocks of 20 MB. Its backlog grows for as long as that fault lasts.

[A packed layout](packed-layout.md) has since replaced the count of paths.
