# Withdrawn forks: a rule that is safe against unknown accidents

**Problem.** All forks of a run inherit its accidents, yet count as independent trials. With 128 forks, any constant
difference between two runs is confirmed. Three were known: the [phase in a round](bug-fork-phase.md), the
[selected leader](bug-leader-fault-nodes.md) and the [streak](bug-unapplied-advice.md). Checking the first fix showed a
fourth within minutes, so a list of accidents cannot be complete.

**Choice.** Before forks confirm a loss, the advised run repeats the same draws with its advice withdrawn. Such a fork
shares every accident of the advised one, so harmless advice makes the two exchangeable.

| Sign test at 5% | Next |
|---|---|
| The advised forks lose against the withdrawn ones | The harm is confirmed. |
| Else, the withdrawn ones lose against the control | The cause precedes the fork. Replicate pairs, with forks and the advisor's seed, decide whether it is chance or earlier advice. |
| Neither | The next look. At the last, the lower of the two probabilities chooses. |

Neither outcome clears a loss, so a growing backlog, which withdrawal does not remove, is still confirmed by pairs.

| Option | Why not |
|---|---|
| Forks of a second pair for every harm | An accident recurs in up to half of them, and each repeats the past of both arms. |
| The withdrawn fork as the only control | It inherits the advice's earlier damage, and no advisors can share it. |
| Withdrawing only from the forks that lost | Their noise regresses to the mean, which looks like the advice's effect. |
| Pairs whenever the first test fails | A noisy harm fails a second significance test often, and pairs cannot confirm a rare one. |

These were rejected by argument, and not built.

**Cost.** Only a loss that forks would confirm pays: one more fork for each pair of forks, usually 12, and one more job.
A withdrawn fork calls no advisor.

**What went wrong.** A withdrawn fork first got no hints at all. Without a guard the last hint stays in force, so it
equalled the advised fork, and every such harm went to replicate pairs. There it now gets hints without values.

**Limit.** Withdrawal removes what the delay invents too, so the streak needs its own rule.

**An open false alarm.** `wan-short-rounds` with `hung` is `harmed` with the seed 702610. Leaders are probed 36 views
ahead at an interval of 50 ms, so the forks of the crash's end at 32 s start at 2 s, and contain all of the advice, which
ends at 10 s. The five withdrawn forks that I compared have exactly their controls' gaps, so the advice causes the
difference. Probably it only shifts the position in the views, after the arms were aligned and 30 s before the stratum's
fixed position matters. Aligning just before the episode's window would remove that; it was not built.

**Tests.** `tests/verdict/test_inheritance.py`. One case hides the selected leader from the list of known accidents.
