# The progress deadline while the faulty nodes change

## Problem

Three halts passed `progress` at 3562ee88.

| Case | Halt | Why it passed |
|---|---|---|
| Four nodes, one down at a time | 100 s | A healthy period ended at the (f+1)th different faulty node, so each lasted 4 s. |
| 150 nodes, 20% down at a time | 208 s | The same. The verdict then blamed the load. |
| Half of 100 nodes at 1 Gbit/s instead of 2.5, unguarded advice | 120 s | Any link fault counted toward f, so no period was healthy. |

## Options for a moving set of faulty nodes

1. **Drop the count of different nodes, and keep D.** Unsound. A fault that follows the leader has one faulty node at a
   time and halts any leader-based protocol for good. `test_halt_is_undecided_while_a_fault_hits_every_leader` builds it.
2. **Take L from all nodes that were faulty during the gap.** In a rolling restart that is every node, so L is unbounded
   and nothing fails.
3. **Add one longest view for each view whose leader was faulty.** With a timeout of 50 ms a halt has hundreds of views,
   a seventh of them with a faulty leader, and the deadline grows faster than time passes.
4. **Add the measured length of those views**, each capped at M + I + T. Chosen. A leader counts if it is faulty within
   I + T of the view's start. Counting the whole view would excuse 11 of 16 s in the four-node case.
   It was later [limited to faults that select the leader](bug-rolling-halt-excuses-itself.md).

The deadline of each single period still applies, so the rule only adds violations. A halt that exceeds the shortest D,
has a quorum, and fails no deadline is `not_checked` unless it lies in one period.

## Link faults

A `bandwidth` fault is no fault if the link meets the capacity condition and carries a round in one round interval:
the peak block through both levels of the relay tree, or to every node if it is small enough for a direct broadcast, plus
1 KiB per node. The direct broadcast matters: 100 nodes at 500 commands/s need about 44 Mbit/s for it, and far less through relays.
Delay and loss still count, because no simple bound says what they cost. A halt under them is now undecided.

## Fail-over time

`failover_ms` ended at the first commit after a fault's start. A delayed leader still delivered a commit 44 ms later, and
then a gap of 2,033 ms followed. Ending at the first block that was proposed after the start would add two rounds to every
value, and need proposal times. The metric is now the longest gap that starts within one base timeout of the fault. A
harmless fault gives one round interval, instead of a uniform part of one.

## The rules at 87b7b85d

This derives the progress deadline D, with the symbols of docs/reference/promises.md.

1. A round starts at most I after its entry, and its timer fires after at most M.
2. Timeouts are resent every T/4 and reach the leaders of the next 12 views within T. If L < 12, one of them is correct
   and forms the timeout certificate, so collection takes C = T. Otherwise resends pass through all nodes, 16 per T, and
   C = (2 + floor(n/16)) T.
3. A view without a commit therefore lasts at most M + I + C.
4. After a timeout certificate the leader is the baseline one, and one correct leader commits within its own view.
   Besides the L views of faulty leaders, the deadline allows the current view, two in which restarted nodes abstain,
   one that an advised or equivocating leader wastes, and the one that commits.
5. A substitute replaces a leader only after a completed view. A false suspicion ends a view only until M + T/2 after the
   last commit or the period's start, so the deadline allows S = 1 further view. Under `"round-robin"`, S = 0.

## Catch-up within the deadline

Step 4 assumes that the voters hold the parent block. If the quorum needs a node that lacks B bytes, and its link has a spare rate b:

1. It begins within T/4 of seeing the QC. If it awaits late pieces, it begins T/2, or twice their recent lateness, after the last of them once a
   later payload has arrived, and at the latest after two failed views.
2. A listing or a range times out after at most max(3T, M), and goes to another source. Listings go to up to three sources at once.
3. The transfer takes about B/b, and was [measured](catch-up.md#the-rewrite-ranges-under-one-window) at up to 1.54 times that. B is at most
   a snapshot and the blocks since it, so about three times the state, or the state and `snapshot_interval_bytes`.

D has no term for B. Four of its views are for events that need not happen, and catch-up proceeds during them and during the L faulty views.
So D covers a needed node whose steps 1 to 3 take up to (L + 4 + S)(M + I + C), which is 42 s with the defaults. Step 1 can take 17 s of that. The
remaining 25 s carry 2 GB at 1 Gbit/s, and 0.5 MB at the lowest supported rate. Beyond that, `progress` fails although the cluster
resumes. The deadline was not lengthened, because the checker would then pass longer real halts. The bound of step 3 is a measurement and no proof:
faulty sources can each add a timeout of step 2.

The capacity condition needs no new term. It bounds one round with one request in whole copies, to which a leader returns after two views
without a commit. Catch-up enters only through the 0.25 Mbit/s, at which its smallest window arrives within its timeout.
