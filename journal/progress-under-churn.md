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
