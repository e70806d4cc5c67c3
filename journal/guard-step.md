# The guard as a step of its own

**Problem.** Each class of nodes repeated the whole guard inside its round entry: 5.5 evaluations a round, at about 290 µs.
That was 1.6 ms of 6.0 ms of control steps, averaged over the night's scenarios. A third of it was arithmetic on local
integers that is the same in every round, and was recorded anew for each class.

**Method.** The night's scenarios at 0.12 of their length, with 450 nodes and `good`. Two versions ran in turns on one core
of a machine with a load average near 50. Figures are CPU ms of the simulation per round; equal versions differed by up to 0.15.

## The parts

| Part | Inputs | Recorded |
|---|---|---|
| Balances, round times, evaluation history (`measurements.py`) | An `Interval` of flags, with no round number; the times as arguments | Once per run and path |
| The comparison of waits (`waits.py`) | The active groups; their counts as arguments | Once per run |
| Hints, mode, baseline, limits, records (`decision.py`) | Plain `Facts` | Once per round and class |

The last part cannot outlive a round. Its trace entries contain the round and the hint's bytes, and the baseline's samples
contain leaders and sizes. Its floor is two evaluations a round, because the leader enters a round long before the others and so
holds another hint. On `lan` it is at that floor.

It is also where a researcher's own code can enter. `advance_baseline` takes its state and `Facts`. A forbid rule is a function
from a hint to names, which `review_hints` and `select_hint` both call. A test shows that `Facts` holds no local integer.

## Each change's own gain

| Change | `steady` | `fifth-crashed` | `bursts` | `region-outages` | `withheld-data` |
|---|---|---|---|---|---|
| Accounting as a routine, before the guard had a step of its own | 0.34 | | 0.45 | | 1.17 |
| The same and the waits' routine, removed again from the final code | 0.10 | 0.28 | | 0.62 | 1.36 |
| The bound on the timeout stays a local integer | | | 0.22 | 0.41 | 0.21 |
| The waits' counts as arguments, and three shorter loops | 0.07 | | 0.01 | | |
| A limit reads a balance only if the hint needs it | -0.09 | 0.15 | | -0.08 | 0.41 |
| Not taken: the baseline controller as a routine | -0.06 | | -0.09 | 0.02 | 0.34 |
| Not taken: followers' parameters without the window and the batch limit | 0.14 | -0.26 | | 0.05 | 0.26 |

**The bound on the timeout** follows from a node's longest recent round, which differs between regions. It was in the `Outcome`, so
each value was a class: 1.1 more evaluations a round in `bursts`, and 2.4 in `withheld-data`. The checker recomputes it, so the
trace now omits it. Coarser steps were not built: they would only halve the classes, and would reject more timeouts.

**The baseline as a routine** (the commit "Try the baseline controller as a routine of its own") lets the window's samples differ
without repeating the rest. It gained 0.7 of 35 ms with 10 ms of jitter, loss and 1,000 nodes. But a call that misses costs about
70 µs, more than the controller itself, so it loses wherever the samples are equal.

**The window in followers' parameters** gained nothing measurable once the guard's state was apart from the replica's.

## Wrong guesses

- The accounting looked best without branches. In the kernel a query that all nodes answer alike is cheaper, so full budgets skip their refill.
- The simulator dropped all programs every ten rounds, so "once per run" at first meant 0.3 to 0.6 recordings a round.
- What remains has no hot spot: about 150 small calls on cold caches. The three loops that stood out gained almost nothing.

## The rules at a10a56b5

A hint is also late if a pause delays its evaluation by more than the deadline, a round interval and the round's
timeout.

## The rules at 87b7b85d

A certificate can overtake a punctual answer. That miss counts as consecutive, but the next evaluation removes it from
the streak and the miss window if all of these hold:

- It had no hint, and followed a success with an up-to-date hint.
- It came at most 1.25 round intervals after that hint's arrival, or a quarter of an interval after that success.
- The next evaluation is a success with the overtaken answer, delivered within one round interval of its call.
