# The gate's test of an effect

**Found by** a model that tested the campaigns: noise alone failed 8 of 30 pairs of nights, against a promised 1%. A model that
followed the manual saw a slowdown of 18% printed as "no change". Reading showed that `stall_time_ms` had no test.

## Cause

The gate applied a t test to three seeds. A failed view costs a whole timeout, so if each seed happens to gain the same stall, the
variance is about 0 and the change passes at any level. Meanwhile every metric of every finding took a share of the 1%, even
with identical traces, and unpaired margins were added far too conservatively. So it had both false alarms and little power.

## The rule

`series/significance.py` confirms a change of at least 5% if it passes two tests.

1. Student's t, paired or with a pooled variance, with the Benjamini-Hochberg procedure over the night. A test counts only if
   some assignment of its values to the two nights would be material. That filter is independent of t under normal noise.
2. If views fail, and their count or the longest gap has changed, the change may be a tie. Two independent draws differ by one given
   amount with a probability of at most 1/4, which takes a model that is an even coin. The gate assumes 1/5 for each seed, and
   applies the same procedure over the findings and node counts.

So where stalls change, two seeds confirm nothing, three confirm a change only if most noisy findings share it, five beside about 30
noisy findings and six beside 150. Everything else that is material is listed as `unconfirmed`.

## What failed

These were tried on a pool of 480 experiments with the seeds 1 to 24.

| Rule | Result |
|---|---|
| A sign test | Not built: five seeds give 1/32, so it would never confirm the manual's night. |
| Suspect a tie only if every seed's view changes differ | 13% false alarms with 2 unpaired seeds, and 8% with 3. Two failed views in a row stall for 2.9 s, and apart for 1.2 s, at an equal count. Controls tie too. |
| A step of d view changes has the probability 1/(5d), as for Poisson counts | It passed the pool, but failed 3 of the original case's 12 pairs. With two crashed nodes, the count is 0 or 2 more often than 1. |
| A standard deviation of at least 0.5% | Two paired seeds found 0.5% of the 30% regressions. The floor is now 0.1%. |

## Error rates

`benchmarks/gate_errors.py --pairs 300`, on 720 experiments of `benchmarks/gate_pool.toml` that 0.4.0 simulated. Their seeds, and one
of their five scenarios, were not used to choose the rule. A night has all five findings. A planted regression multiplies one finding's
advised latencies. Each cell is 0.4.0's share of the pairs, and then the new one.

| Seeds | Shared by the nights | Unchanged model regresses | 10% is found | 30% is found |
|---|---|---|---|---|
| 2 | yes | 2.0%, 0% | 38%, 6% | 43%, 43% |
| 2 | no | 5.0%, 0.3% | 20%, 22% | 20%, 35% |
| 3 | yes | 3.0%, 0% | 45%, 46% | 58%, 56% |
| 3 | no | 1.3%, 0% | 20%, 35% | 23%, 65% |
| 5 | yes | 0%, 0% | 72%, 78% | 99%, 99% |
| 5 | no | 0%, 0.7% | 43%, 82% | 88%, 100% |
| 10 | yes | 0%, 0% | 99%, 100% | 100%, 100% |
| 10 | no | 0.7%, 1.7% | 89%, 97% | 100%, 100% |

Over all 2,400 pairs, 36 false alarms became 8. A row's rate is uncertain by about a point, and the pairs are independent only given
the pool. Ten unshared seeds had 1.9% on the first pool too, so that case may be slightly above 1%. The cost is the 10% regression
with two shared seeds. The original case went from 8 of 30 pairs to 0 of 12, but it also shaped the rule.

## Limits

A model that flips one coin per run, in a scenario without a failed view, can still tie: in at most 1 of 16 nights per finding
with two seeds, and 1 of 64 with three. The results of such nights equal those of a real regression.

## Tests

`test_stalls_that_tie_by_chance_rarely_fail_a_night`, `test_longer_stall_in_every_seed_is_a_regression`,
`test_unchanged_findings_take_no_power_from_another` and `test_change_with_too_few_seeds_is_listed`.
