# Forks at the time of a loss, and partners at one position

## The problem

Trials cleared losses whose conditions they did not repeat. Each case has 16 nodes, 100 commands/s and a disabled `leader-heartbeat`. The advice is a timeout of
3.9 s for a few seconds. In the first three, one node is down from 10 to 70 s under `round-robin`. A cell has one seed.

| Advice | Losses in 12 plain pairs | At 692fc0cb | Now |
|---|---|---|---|
| From 33 to 39 s, between two episodes; the first pair loses | 2 | `unharmed` after 8 pairs and 87 forks | `harmed`, 6 pairs and 177 forks |
| The same; the first pair does not lose | 2 | `inconclusive` after 8 pairs | `harmed`, 24 forks |
| From 56 to 61 s, around the fork of the fault's end | 1 | `unharmed` | `harmed`, 4 pairs and 49 forks |
| A Python advisor, from 2.5 s after a leader's crash | 0 | `harmed` | `inconclusive` after 8 pairs |

The last row was not known. The forks delayed the crash into the advice, which no run does.

## Local episodes

An episode can now start at any second. Its forks only *screen*: a loss in one is an ordinary difference, so the rule needed no new test. Two things ask for one.

- **A stall that is materially above every control of its statistic.** It gets three forks in which a faulty node leads at its time, before any pair. If the other
  trials would clear it, and none of them drew that time anew, it also gets 20 unconstrained ones. Noise rarely qualifies, because a control soon stalls as long.
- **Unusual advice beside a faulty node:** a timeout that is materially longer or shorter than both the run's median and the baseline, or a quarter of their batch limit.
  The commonest node's value gave two of five learned runs such forks, by noise. The mean over the nodes gives none of them any.

| Option | Why not |
|---|---|
| More spans or pairs | A given node leads at a given time in one of n trials, so they bound the loss without ever repeating it. |
| Denser interior episodes | Twice the forks still miss advice of 6 s, and every advisor pays for them. |
| A second faulty view before a fault's end | Its stall can meet the end in only one arm, which biases the recovery times. A local episode measures none. |
| Local forks for every loss of a run | In a noisy disturbance, 20 screened forks always select a further difference. |

Two mistakes on the way. With the usual lead-in of two views, a fork keeps the run's own faulty leader at the repeated time, so it now has four. And a loss's time is known
to a second, while the loss may lie at the edge of its advice: four forks at one estimated time had no loss. The stratum now has three times, a second apart.

## Advice for a fixed time

Undelayed forks repeat such advice, but each kept its own run's position in the views. A chance difference then recurred in all of them, so the rule ignored a loss that
most of them lacked, or that a third of the control's forks had.

The control has no clock that matters. Its fork now waits until it has the advised run's position, which the commit times of both runs give to an eighth of a round. Equal
advice then ties, and undelayed forks get the ordinary test. They have only one position, so pairs still confirm. Advisors share few of these partners, so the test ends
early if a control is as bad as the loss, and four forks have at most two losses for each gain.

Delayed forks confirm an external advisor's harm only if some undelayed trial loses too. Otherwise up to eight pairs look for one, and the result stays open: clearing it
after two pairs would miss 42% of the harms that need a quarter of the positions.

| Option | Why not |
|---|---|
| Slowing the advisor's clock during the delay | Advice by round or by call is still missed, and a model that computes rates sees values that no run has. |
| Suspending the advisor, and repeating its hints | Every learned advisor would run without feedback for up to 6 s, and lose its advised mode. |
| A delay that is centered on the scheduled time | It meets more timed advice, and invents a harm on both sides. |
| Only undelayed forks for external advisors | No advisors would share a control's forks, and each harm would need pairs. |

## Experiments without a disturbance

They have no episode, so a weakened guard screened only their first pair. In an independent test at 31 nodes, a pattern of short timeouts stalled 7 of 30 plain pairs, and was
`unharmed` in 6 of 9 seeds. A weakened guard or a slow pattern now screens nine simulated pairs there too.

## Cost

In two learned experiments of `leader-failures` at 150 nodes, 20 of 639 pairs of forks were undelayed, and none was local. No larger sample was measured.

A steady harm beside periodic bursts is the worst case seen. Each burst's loss can get a local episode, and their forks precede the pairs that would confirm it.
`node-periodic-selective-leaders` had 20 forks in each of 23 groups, 17 of them local or interior, before a pair confirmed anything. It was not timed at 692fc0cb.

## Other seeds

At e46c3b79 or shortly before, the first three cases were `harmed` in four further runs, and a Python advisor with the first case's advice in one. So were two seeds of a Python
advisor whose timeout of 3.9 s ends 0.4 s after three nodes crash, which loses in 3 of 12 plain pairs. A Python advisor with a timeout of 1.3 s for the first 25 s, on `wan` with
two crashes, was `unharmed` in seven of eight seeds and `inconclusive` in one.

## What remains

No finite test finds every harm that no trial has met. Timed leader or peer advice gets no forks of its own, and neither does timed advice while no node is faulty. The
printed bounds hid that, because they named only the weakest episode. They now begin with the whole run's bound, which is the only one that covers such harms.
