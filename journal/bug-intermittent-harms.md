# Intermittent harms were `unharmed`

Found by `benchmarks/missed_harms.py`, and confirmed by a model's independent test of the verdict.

**Symptom.** A timeout of 6 or 30 s costs time only if a crashed node leads, which happens in a fifth to a half of the leader orders.
Most such experiments were `unharmed`.

**Cause.** Only the first pair screened. If it did meet the crashed leader, pairs that did not could clear the difference, and the t test
cannot confirm a difference that is zero in most pairs.

**Fix.** Three rules, in `verdict/risks.py` and `verdict/confirmation.py`:

1. Risky advice gets all pairs, and each of them screens. Advice is risky if, during a disturbance, it extends a timeout materially or
   changes anything under a weakened guard.
2. A difference is not cleared while it is material on the pairs whose trace charges a loss to the advice.
3. It is a harm if at least two runs waited on extended timeouts, and those stand apart from every other run.

**Test.** `tests/verdict/test_intermittent_harms.py`; `test_stall_is_decided_on_the_pairs_that_met_its_cause`

**Cost.** Harmless risky advice costs 9 pairs instead of 1 (5 live), all of full length, and has more chances to be `inconclusive`.
verdict.json has version 4.

## What failed

- The deficit of the `longer-timeout` budget cannot show an overrun: a restart forfeits the bucket, so every crash scenario has a
  deficit of one base timeout. The summed losses do.
- Rule 3 first compared the runs with an overrun against the controls only. With overruns assigned to a random half of drawn controls,
  1.4% of the four noisy tuning scenarios were `harmed`, and 4% of `short-forgery`. The advised runs without an overrun are controls for
  this purpose too. With them it is 0.4% and 1%, and no harm was lost.
- Rule 3 is for extended timeouts only. That wait is a loss against the baseline in the same situation. A failed nominee is charged
  too, but the baseline's leaders also fail, so selecting on that charge would call neutral leader advice harmful.
- One overrun does not suffice: one run of 18 is the worst in some statistic too often. Such a difference is `inconclusive`.

## Results

The rules were chosen on the seeds 2001, 3001, 5001 and 6001, and fixed before any result with 7001 was computed by them. The cells are
`harmed` / `inconclusive` / `unharmed`, of 29 experiments per seed. "Before" is the same runs under the preceding rules, which already had the
new outlier rule: 0.2.0 cleared most of what is `inconclusive` here.

| Seeds | 30 s timeout: before | after | 6 s timeout: before | after |
|---|---|---|---|---|
| 2001 | 9 / 0 / 20 | 28 / 0 / 1 | 0 / 14 / 15 | 29 / 0 / 0 |
| 3001 | 11 / 0 / 18 | 29 / 0 / 0 | 0 / 7 / 22 | 27 / 2 / 0 |
| 5001 | 5 / 0 / 24 | 27 / 0 / 2 | 0 / 10 / 19 | 26 / 3 / 0 |
| 7001 to 7004 | 25 / 0 / 91 | 107 / 0 / 9 | 2 / 48 / 66 | 115 / 1 / 0 |

The experiments of one seed share their 29 runs, so they are not independent. The remaining misses met the crashed leader in none of their
nine pairs. The benchmark's class "No real harm" is now "No harm on average": a stall of 6.8 against 2.8 s in a third of the runs falls
into it, and is `harmed`.

With 7001, all 580 steady harms were found before and after, and the false alarms were 0.18% for ordinary advice, 0.09% for risky advice and
0.20% with random overruns. The placebos had to be repaired first: since every difference without an advisor is `not_attributed`, drawn
controls could no longer be `harmed` at all.

In the night, `split` and `adaptive-adversary` extend a timeout by 2 s during a fault, so 4 of its 40 combinations of scenario and
advisor are risky (at 150 nodes and 500 commands/s). With one seed, all four were `unharmed`
after 8 pairs. That is up to 640 more runs beside about 590. The whole night was not timed again.
