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
