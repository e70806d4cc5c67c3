# Choosing the advice of the worst-case campaign

**Problem.** The night's advisors are spread over its scenarios for coverage. None gives long timeouts
while leaders crash, so part of its "no harm" held by construction. The searches had maximized only the
mean latency, where that advice costs 5%.

Eight candidates ran in all ten scenarios: one seed, 150 nodes, the default load and no replicate pairs.
The table has each candidate's largest ratio to the control.

| Candidate | Mean | p99 | Stall time | Longest gap | Kept |
|---|---|---|---|---|---|
| The longest timeout | 1.04 | 2.84 | 1.63 | 1.69 | No: `long-faulty` includes it |
| The same, only from 3 s before each fault | 1.04 | 2.84 | 1.63 | 1.69 | No |
| The same, with faulty leaders and peers | 1.04 | 3.07 | 1.80 | 1.69 | `long-faulty` |
| The same, with distant leaders and peers | 1.04 | 2.84 | 1.63 | 1.69 | `long-distant`, on the WAN |
| The same, with the shortest for a blocking set | 1.04 | 2.83 | 1.65 | 1.69 | No |
| `adaptive-adversary` | 1.04 | 2.75 | 1.63 | 1.69 | With crashed or Byzantine nodes |
| The shortest timeout, with faulty leaders | 1.01 | 1.02 | 1.08 | 1.31 | `short-faulty`, against slow leaders |
| The smallest accepted batches | 1.00 | 1.04 | 1.03 | 1.00 | No |

Every maximum of the first six rows is in `leader-failures`. Elsewhere the largest p99 ratio was 1.22,
from distant leaders in `withheld-data`.

Two guesses were wrong. Saving the budget for the moment of a fault gained nothing: its latencies and
stalls equal those of the constant advice. And the attacks that cost the most under a weakened guard,
unequal timeouts and small batches, added almost nothing under the full one.

One seed cannot rank candidates that differ by a few percent, so the campaign runs on other seeds, and
its results are a lower bound on what advice can cost.

## With forks

One fresh seed of each of the 18 entries, at 1a2bf0f7: the mean latency is at most 1.03 times the control's, and the p99 1.09 times. Seven are `harmed` in liveness, and one is `inconclusive`;
the target is none. All seven nominate faulty leaders: three in `byzantine-leaders`, two in `forged-messages`, and one each in `region-outages` and `withheld-data`. Their statistics are an
episode's peak latency, commit gap or node lag. That fits [the one view that any guard must allow](onset-harms.md#the-least-that-any-guard-must-allow), so no rule was changed.
