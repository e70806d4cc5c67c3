# Commits during a rolling restart

## Problem

150 simulated nodes restart in groups of 30, one group every 4 s, each down for 3 s. At most 20% are down, yet no block
committed for 208 s, until the restarts ended. Four nodes halted for 100 s, and 15 live nodes for 61 s.

A restarted node abstains in the view that it learns and in the next. The nodes that are down and those that abstain
were together more than n − q, so the view failed after a timeout. Failed views lengthen the timeout to 6 s. Two views
then outlast three groups, so the abstaining nodes stay more than n − q.

## The rules

1. An abstaining node sends an *abstention notice* to the view's collectors.
2. A collector that has seen a notice aggregates n − q + 1 notices and timeouts of the view into a signal certificate.
   Each node that gets it gives up the view. The collector remembers the notice when its sender's timeout replaces it.
3. An abstaining leader sends its notice to all nodes, and each gives up the view.
4. A view that others end before half of the baseline timeout leaves the timeout and the congestion window unchanged.
5. The round after the one that a TC enters starts without waiting for the round interval.

## Proof

**Agreement.** The rules only change when a node signs a timeout or a proposal. The voting rules assume nothing about
time, so each new execution is one that slow or fast clocks already allowed. A TC still needs q timeouts: its verifier
refuses the groups of notices and signals, which sign other statements. The abstention still covers the same views.

**No correct leader is skipped.** n − q + 1 ≥ f + 1, so a certificate of rule 2 has a correct signer, which abstains or
has given up the view. If all signers keep their word, at most q − 1 nodes can vote, and the view gets no further QC.
A faulty signer could keep its word, so a false notice achieves nothing that a withheld vote does not, except sooner.
Only a view's own leader can use rule 3, and a faulty leader can fail its view anyway.

**The timeout still grows when it must.** Take a failed view with a correct leader, in which no correct node abstains
and no advice shortens a timeout. The first correct node that gives it up does so on its own timer, and that node backs
off. Each node that has waited half of its own timeout by then backs off too. So f nodes that add false notices to the
first timeout cannot hold a node's timeout below about twice the shortest, and the shortest grows in each such view.

**Checker.** `checks/protocol/view_ends.py` fails `trace` on a forced timeout without these signers, on a vote after a
notice, and on notices in more than two views of one restart.

## Options

The longest commit gap of the 150 nodes in seconds, for seeds 1 to 4. The first two rows have 2,000 commands/s, and the
others 200.

| Rules | Gap |
|---|---|
| 1 to 3, but a notice counts only until its sender times out | 52, 49, 44, 41 |
| And rule 4 | 39, 20, 28, 41 |
| 1, 2, 3 and 5 | 11.9, 8.9, 8.3, 20.1 |
| **All five** | 11.9, 8.8, 7.9, 12.0 |
| All five, and no forced timeout ever backs off | 7.4, 7.0, 8.2, 7.6 |

- The last row is faster, but f nodes could then end each view at the first correct timeout, and only that one node
  would back off. A network that needs long timeouts would take up to n times as many views to get them.
- The first prototype measured 15 to 20 s together with the probes of leaders, and we expected that of the notices alone.
  But a restarted node has the base timeout, so it timed out first, and its timeout erased its notice.
- Rule 5 saves up to one round interval per fail-over. Here it decides more: a group is up for 1 s before the next goes
  down, and a commit needs two rounds within that second.
- Shorter abstention reached 6 s in a prototype, and was rejected. After a rollback of all machines, nodes signed twice
  in 16 of 60 runs, against none. Abstaining for rounds instead of views repeated a vote in 7 of 150 runs.
  `gact explore` now draws such rollbacks of f nodes, and rolling restarts.
- Ending a view on n − q + 1 timeouts without any notice is equally safe. We did not take it, because each ordinary view
  change would then cost a second broadcast.

A collector of restart queries now waits a sixteenth of the base timeout for further queries, instead of a 64th. After a
restart of all nodes, one poll then serves those in distant regions too.

## Figures

The longest commit gap in seconds for seeds 701 to 703, at the default load, with leader reputation and CUBIC.

| Case | Before | After |
|---|---|---|
| 150 nodes, ten passes | 208 | 16.6, 12.2, 14.0 |
| 1,000 nodes, one pass in groups of 200 | 25 | 8.2, 7.3, 7.2 |
| Four nodes, six passes | 100 | 3.6, 3.6, 3.8 |
| The first commit after a restart of all 1,000 | 6.2 | 2.6, 2.4, 2.1 |

During the ten passes the 150 nodes commit less than the offered 20,000 commands/s, and the mean latency is 47 to 55 s.
We did not isolate the cause.

## Restarted nodes keep a short timeout

After later changes, the 150 nodes' longest gap had grown to 24, 40 and 39 s (seeds 811 to 813). A view with 30 abstaining nodes is blocked once the next 30 go down, and ends at the
21st timeout of the others. Those had grown to 3 s and more, so the view ended only with the next restart, and the following one was blocked in turn. The group that restarted last should
still have had the base timeout, but the views in which it abstained had added up to five steps each.

6. A failed view in which the node abstained leaves its timeout and window unchanged, unless a QC or a second expiry followed the first expiry.
7. A collector aggregates n − q + 1 timeouts also in the two views after a notice.

Only a node's own restart triggers rule 6, for the two views that the progress deadline already excludes. Rule 7 allows nothing that one false notice did not. The abstention is unchanged.

| Rules | Longest gap in the first 130 s, seeds 812 and 813 |
|---|---|
| Before | 39.9 for seed 812 |
| A node without samples takes no five steps for a large block | 23.8, 19.4 |
| No node ever takes five steps, which breaks the deadline on slow networks | 12.1, 13.6 |
| Rule 6 | 19.5, 14.9 |
| **Rules 6 and 7**, in all 260 s | 12.4, 13.5; 17.1 for seed 811 |

| Case, seeds 831 to 833 | Result, s |
|---|---|
| 150 nodes, ten passes | 15.9, 11.3, 11.3 |
| 1,000 nodes, one pass | 7.8, 8.3, 9.5 |
| Four nodes | 3.6, 3.6, 3.8 |
| The first commit after a restart of all 1,000 | 2.4, 2.1, 2.4 |

In the gap of 17.1 s, three leaders were down before anyone could suspect them. Each such leader costs one cycle of 4 s, and a fifth of the leaders are down. A leader could resign as soon as its votes and
the notices form a quorum, but f false notices would then end the views of correct leaders. The mean latency during the ten passes is still 42 to 49 s at 20,000 commands/s, and 4 to 5 s at 2,000.

## Why the gap is 12 or 16 s

Seeds 941 to 946 have longest gaps of 12.1, 16.2, 11.7, 11.9, 15.8 and 15.6 s (692fc0cb): three or four cycles of 4 s. A timeline of each view shows the cause. While one group is
down, the previous one abstains in two views. The first ends by a timeout after 2.2 s. The second ends when the next group returns and sends its notices, after 3.6 s. That leaves
0.3 s until a further group goes down, and a commit needs two rounds of at least 0.2 s. Only about every other cycle has a longer interval, and a dead leader or a large block wastes it.
Seed 942 commits 97 blocks in the 198 s, or 12,100 commands/s, which explains the mean latency of 37 to 47 s.

The first block after a TC took 0.5 to 1.3 s on cold connections, so we expected empty blocks to commit the certified ones in time. Neither form was kept.

| The first two blocks of a view are empty if | Longest gap, s | Mean latency, s |
|---|---|---|
| Never | 12.1, 16.2, 11.7, 11.9, 15.8, 15.6 | 37 to 47 |
| An earlier view's block after a TC has commands, and is uncommitted | 11.9, 12.2, 26.8, 18.4, 12.1, 15.0 | 26 to 53 |
| A TC entered the view, and commands have been uncommitted for over a view | 11.2, 16.0, 11.3, 10.5, 8.7, 15.6 | 45 to 56 |

Two empty rounds do not fit into 0.3 s either. The second blocked view would have to end at once, on the evidence that the missing nodes were silent throughout the first. That
needs a new proof that f false notices end no correct leader's view, and was not built.

## The release candidate

Seeds 981 to 983 at e46c3b79. The first two rows miss their targets.

| Case | Result, s | Target, s |
|---|---|---|
| 150 nodes, ten passes | 20.1, 18.9, 20.4 | 15 |
| 1,000 nodes, one pass | 10.4, 9.2, 11.1 | 10 |
| Four nodes | 3.6, 3.9, 3.9 | 5 |
| The first commit after a restart of all 1,000 | 1.9, 2.3, 2.2 | 2.5 |

We suspected a regression, but the earlier sets of three seeds had been lucky. Over seeds 981 to 992, the first row is 11.5 to 20.4 s with a mean of 16.4 s, and three seeds meet the
target. At 692fc0cb those seeds have 12.1 to 26.8 s, with a mean of 18.3 s.

Live nodes on one busy host, against the simulator, at 20,000 commands/s with `good`. A cell has seeds 951 and 952.

| Case | Runtime | Longest gap, s | Mean latency, s | View changes |
|---|---|---|---|---|
| 15 nodes, three passes in groups of three (fa6ef306) | Simulated | 3.7, 3.7 | 1.96, 1.70 | 26, 24 |
| | Live | 7.0, 3.7 | 2.32, 1.43 | 20, 20 |
| The leader of 31 nodes is killed (e46c3b79) | Simulated | 2.5, 1.4 | 0.83, 0.70 | 2, 1 |
| | Live | 2.5, 1.6 | 0.91, 0.79 | 2, 1 |

Every command of these runs was acknowledged. Ten further runs of the second case, with 31, 64 and 150 nodes, were invalid because other jobs saturated the host. They broke no
promise, but those with 150 nodes committed almost nothing.

## Notices for a third view

Four nodes on `wan`, restarted every 1.6 s, committed [nothing at all](bug-rolling-halt-excuses-itself.md). Node Z abstains in its second view h while node A is
down, so h lacks a quorum, and one notice cannot end it. A returns before any timer fires, and its notice ends h. But A then abstains in h + 1, and the next node is
already down. Each restart ends exactly one view. The 150 nodes above have the same cycle.

8. If the last view of a node's abstention fails after the node has had to repeat its notice, which takes T/4, the node *extends* its notices to the next view. It
   votes there as usual, and stops at that view's first QC. That view's leader sends none, and an extension is never extended.

Z's extended notice and A's own then end h + 1 at once. A has not waited in h + 1, so it extends nothing, and all running nodes vote in h + 2. After a restart of
many nodes at once, both views end before a repetition, so nothing changes.

**Agreement.** As for rules 1 to 5, only the time of a timeout changes. The abstention covers the same views, and no message or statement is new.

**f false notices end no correct leader's view,** except the three that follow a real restart. A certificate of rule 2 has n − q + 1 ≥ f + 1 signers, so one is
correct. That one has given up the view, abstains in it, or has abstained in the one before. Only a node's own restart starts an abstention. Its extension counts from the
last view of that abstention, so no chain of extensions exists, and faulty nodes cannot prolong it. In any other view, the earlier proof applies unchanged, and so does that of the timeout's growth.

**No vote is lost.** If the extended notices complete no certificate, their senders still vote, so the view runs as it would have without them.

**The deadline is unchanged.** D allows the current view and two views of abstention. The abstention begins in the view that is current when the query ends, which is the
current view of the period unless that ends during the query. In that case faulty nodes can add one view, and `progress` would report it if the gap exceeded D.

**Checker.** An extension is the event `notice_extended`. It fails `trace` unless it is the first since the node's abstention in the preceding view.

| Option | Why not |
|---|---|
| The leader resigns when its votes and the notices form a quorum | f false notices and one slow correct node end every view. |
| All nodes skip the view after a certificate of notices alone | At 150 nodes the earlier group's timeouts have replaced its notices. Nodes that miss the certificate keep their votes, and the others lose theirs. |
| Z really abstains for a third view | Beside f crashed nodes, that view then waits for its timeout. |

| Longest commit gap, s | Before | After |
|---|---|---|
| Four nodes every 1.6 s, seed 2 | 84 | 7.5 |
| The same, seeds 3 to 6 | Not measured | 8.9, 11.8, 8.8, 7.5 |
| 150 nodes, ten passes, seeds 981 to 983 | 20.1, 18.9, 20.4 | 8.2, 8.1, 8.3 |
| The same, mean and range of seeds 981 to 992 | 16.4; 11.5 to 20.4 | 10.6; 7.5 to 19.1 |

`benchmarks/rolling_restarts.py --count 300 --seed 2` draws 4 to 150 nodes, both protocols and up to f nodes per group. Each run lasts 120 s.

| Cycle, s | `lan`: runs; median and longest gap, s | `wan` | Failed `progress` |
|---|---|---|---|
| 0.8 | 25; 2.4, 6.4 | 27; 34, 121 | 9, and one undecided |
| 1.2 | 19; 1.6, 6.8 | 29; 5.2, 117 | 1 |
| 1.6 | 20; 2.0, 8.8 | 19; 6.3, 25 | 0 |
| 2 | 27; 2.4, 18 | 29; 8.1, 15 | 0 |
| 3 | 30; 2.8, 6.4 | 27; 2.9, 34 | 0 |
| 4 | 20; 2.8, 7.3 | 28; 4.1, 16 | 0 |

**Open: shorter cycles.** A model that tested this rule showed why they still halt. If a view lasts less than T/4, no notice is repeated, so none is extended, and each restart
again ends one view. With T = 5 s, four live nodes halted at a cycle of 1.2 s. Extending after every failed view would remove that threshold, and cost each mass restart one more view change. It was not tried.

**Cost.** Within three views of a real restart, faulty nodes can end one more view of a correct leader. Overlapping restarts of n − q + 1 nodes can end a view that would have committed,
which costs one view change without a timeout.
