# Three wrong verdicts from planted harms

Each case was compared with plain pairs, which have no forks. All ran at 100 commands/s.

## A loss beside gains

A script sent a timeout of 500 ms, and one of 6 s for a random quarter of the time. At a leader's crash among 31 nodes, the gap was 0.5 s or 6 s, against the control's
2 s. Two of 8 plain pairs and 10 of 40 forks had the long stall. The verdict was `unharmed` in four seeds: two never screened it, and two cleared it after 114 forks,
because three material gains offset each loss. Release 0.3.0 said `harmed` in three of three, by its rule for rare runs.

The *tail* of a difference is the forks in which either arm is materially worse than the median of both arms. That choice is symmetric, so the sign test stays exact.
The tail is tested at half the level, and its losses must be balanced too. The table has the percentages confirmed and left open, and the mean number of forks, for 500
generated differences with nine screened trials.

| Rule | 20% stalls in both arms | Log-normal in both | 25% long stalls, 75% gains | 15% and 85% |
|---|---|---|---|---|
| Before | 0 / 1 / 24 | 0.4 / 1 / 30 | 0 / 2 / 38 | 0 / 2 / 33 |
| The tail only confirms (other draws) | 0.1 / 1 / 26 | 0.4 / 1 / 29 | 27 / 0 / 28 | 12 / 0 / 30 |
| It also blocks clearing: **chosen** | 0 / 1 / 24 | 0.4 / 2 / 31 | 74 / 1 / 55 | 29 / 12 / 53 |

That did not suffice. The case's schedule has no room for a delay, so its forks could not confirm, and two replicate pairs then cleared it by the same gains. The forks
of later pairs now have the tail test too, and one of the cleared seeds is `harmed`, with 41 losses in 218 trials. Runs alone have no such test, since eight are too few.

## Advice between two episodes

A script shortened the timeout for 1.2 s in the middle of 36 s of jitter, without a guard. Five of 8 plain pairs lost, but no fork covers that time, so only the first
pair screened it. Such a script now screens nine pairs under a weakened guard, as an external advisor does. The same seed then is `inconclusive`, as three of three are
with 0.3.0. Screening [spans](sequential-trials.md) would cost less, but they exist only for long gaps in long runs.

## A stratum's position in the views

`good` was `harmed` at 16 nodes, with a leader's crash and a partition 8 s later: a node lagged in 20 of 49 forks of the stratum, but in 1 of 40 plain pairs. The stratum
puts the partition at the worst position in the views, which also fixed the position of the crash. There the control had no lag, which it has in 30 of 40 plain pairs.
Only the screened fork now keeps that position if an earlier disturbance starts in the episode. The same seed is then `inconclusive` after 128 forks.

## Not fixed at that time

[Local episodes](local-episodes.md) now find it. A timeout of 5.5 s began 9 s before the end of one node's long crash, under `round-robin`. The end's stratum lets that node lead only in its first views, before the
advice, so only unconstrained forks lose: 16 of 218 and 18 of 169. They inherit a stall, so both seeds were `inconclusive`. A second faulty view would find the harm, but
its stall could meet the fault's end in only one arm, and so bias the recovery times. That was not tried.
