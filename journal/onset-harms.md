# What a nominee costs when its fault begins

## Problem

102 of the night's 400 experiments were `harmed` under the full guard. We reproduced five of its behaviors at 100 nodes and 4,000 commands/s, with a fault from
40 to 240 s, and parts of two scenarios at 150 nodes and full length. Every confirmed harm arose in the first seconds of a fault. T is the base timeout of 2 s.

| Mechanism | Scenarios | What the guard paid |
|---|---|---|
| The advised leader crashes or falls silent | `fifth-crashed`, `silent-nodes` | A whole T, and then often a second one for a baseline leader that nobody suspects yet |
| Advised leaders censor | `byzantine-leaders` | Up to three views in a row: the successor was elected before the alarm judged a view, and empty blocks raise none |
| The advised leader withholds its payload, equivocates or is cut off | `withheld-data`, `forged-messages`, `region-outages` | One failed view |

We had expected nominees that the reputation schedule would have skipped. `silent-nominee` already skips a node after 8 rounds, about as soon as a suspicion can.
A failed view is never followed by an advised leader. Slow leaders confirmed no harm.

## The least that any guard must allow

Before its onset, a faulty node behaves like a correct one. Take two runs with the same advice and the same past, in one of which the nominees then fail.
A guard decides alike in both, so it either follows those nominees or loses the gain of leader advice in the run without faults.

If it follows them in a share s of the views, the leader at the onset is faulty with probability s + (1 − s)p, against the control's p. With s = 3/4 and p = 1/5
that is 80% against 20%. Enough forks confirm any such excess of *material* losses. Short of ignoring leader advice, a guard can therefore only make the
loss small: the time to notice the fault, plus one view change. A loss is material from about T/2 on.

- On `lan`, a round takes 0.4 s and a view change a few milliseconds. Silence can be noticed within T/2, so the guard paid more than it had to.
- On `wan`, a healthy gap between commits reaches 1.0 s. A view change takes about 0.3 s, and the new leader needs two rounds on cold connections.
  No timeout that spares correct leaders makes that immaterial.
- A censored session looks like one that has stopped, until its client retries after 1.5 s. A guard that spares correct leaders thus allows one view, 1.6 s.

## The rules

1. **`advised-leader-timeout`.** Under an advised leader, a node signals after twice the longest certified round of the last 8 to 16. That is the shortest timeout
   which advice itself may set by default. It applies in baseline mode too: with f silent nodes, one node's fallback would otherwise disable it.
2. The leader budget charges such a failure at least the baseline timeout, so cheaper failures do not become more frequent.
3. **`session-absent`.** While the last committed block has room and lacks a session that was busy in one of the 16 before, an advised leader gets no advised successor.
   The last round of a view sees its second block committed, so a run of advised censors lasts at most a view and about three rounds.
4. Under Simplex, each round in which an advised leader's commit is missing costs the leader budget that round.

**Safety and progress.** A signal never counts toward a TC, and only a quorum of them ends a view. Rule 1 ends only advised views, of which the progress deadline
already allows one to be wasted; the leader after a TC is the baseline's. Rules 2 to 4 only withhold nominees. Reserved views, and so the censorship bound, are unchanged.

**Checkers.** `timers.py` recomputes each signal's time from the traced rounds, `absences.py` checks rule 3, and `losses.py` rules 2 and 4. `tests/defects` breaks each.

## Figures

Seed 801, at 100 nodes. The rules were measured together. Rule 1 addresses the first four rows, and rule 3 the last two, in which no view fails.

| Fault | Advisor | Before | After |
|---|---|---|---|
| 20% crash | `good` | `harmed` | `unharmed` |
| 20% crash | `faulty-leaders` | `harmed`; p99 2.81 times the control's | `unharmed`; 1.41 |
| f silent | `good` | `unharmed`; 1.51 | `unharmed`; 1.43 |
| f silent | `faulty-leaders` | `harmed`; 2.40 | `unharmed`; 1.84 |
| f censor | `faulty-leaders` | `harmed`; peak latency 4.9 s against 2.7 s | `harmed`; 3.4 s against 2.9 s |
| f censor | `good` | `unharmed`; 2.9 s against 2.9 s | **`harmed`**; 3.4 s against 3.0 s |

The peak latencies are means over the forks. The row of `faulty-leaders` has the first form of rule 3, which also bound under baseline leaders.

- The last row became worse. After an advised censor, the baseline leader now follows, and a third of those censor too. We believe that `good`'s next nominees
  happened to be correct in this run, but did not check it. The guard cannot tell such advice from `faulty-leaders`.
- With two of seven Simplex nodes withholding their commits as advised leaders, rule 4 lowers the mean latency from 1,270 to 395 ms.
- In `bursts` on `wan`, with `good` and two seeds of 400 s, rule 1 ended no view and changed no latency.

The search's three confirmed harms, shortened to 60 s. The cells are means over the forks in seconds, advised against control.

| Advice and fault | Statistic | Before | After |
|---|---|---|---|
| f nominees hold commands | Peak latency | 8.2 against 4.2 | 5.9 against 3.8; still `harmed` |
| f nominees pause | Longest gap | 3.4 against 2.8 | 2.6 against 2.7 |
| | Longest node lag | 2.9 against 1.0 | 1.9 against 1.2; still `harmed` |

Both keep the one view that the argument above allows. It is material when a faulty baseline leader follows it.

The third was the shortest timeout beside f slow disks. In ten seeds of 400 s, that advice has 0.74 to 0.97 times the control's mean latency. Its p99 is 0.75 to 0.87 times
the control's in eight, 1.11 in one, and 1.58 with seed 2003. That seed's order has four slow leaders in a row. In the control, the last two lag enough to miss their probes, and are skipped.
Under `"round-robin"` the control's p99 is 9.8 s instead of 5.3 s, and the ratio is 0.97. We changed nothing for it.

## Options that were not built

| Option | Why not |
|---|---|
| Signal as soon as an advised leader's block lacks a busy session | It would save 0.4 to 0.8 s of the 1.6 s. But each session that stops would end a correct leader's view, and withhold that nominee for 400 s. |
| No two advised views in a row | It bounds the same run as rule 3, and loses a third of the advised views without any fault. |
| A fixed signal timeout of T/2 | Healthy rounds on `wan` reach it. |
| Draw the nominee at random from a long order | The advisor could no longer choose a leader, which is what the lab studies. |

## What went wrong

The checker of rule 3 failed `envelope` in a correct run of `withheld-data`. A rejoining node observes its snapshot's block without counts, and the checker took those for the block's own.
