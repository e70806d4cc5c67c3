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
