# The verdicts that changed since 0.3.0

## The question

The fixes of wrong answers changed the verdict's rules, and the protocol changed too. Is each changed verdict right?

## The night, cut to one case per scenario

The first case of each scenario of `examples/night.toml` has 150 nodes, and gives 40 experiments. The cut file is equal in both versions.
3562ee88 found no harm. At e46c3b79, six are `harmed` in liveness and 33 are unchanged. The last, `withheld-data` with `stale`, still ran
replicate pairs after 32 minutes at the lowest priority on a busy host, and was stopped.

All six harms are in the first seconds of a fault, and none shows in the first pair's whole run. 3562ee88 saw each onset once, in one leader
order; it is now repeated in forks. Each is the cost of [a nominee whose fault begins](onset-harms.md).

| Experiment | Onset | Statistic, geometric mean over the forks | Views with a faulty leader | Failed views |
|---|---|---|---|---|
| `region-outages`, `good` | 2% loss in us-west, 500 s | p99.9 latency, 5.9 s against 3.8 | 71 of 120 against 21 of 139 | 3 against 0 |
| `byzantine-leaders`, `faulty-leaders` | Censoring, 1,000 s | p99.9 latency, 3.3 s against 2.6 | 96 of 174 against 47 of 156 | None |
| `byzantine-leaders`, `adaptive-adversary` | The same | p99.9 latency, 3.2 s against 2.4 | 98 of 174 against 47 of 156 | None |
| `byzantine-leaders`, `command` | The same | p99.9 latency, 3.5 s against 2.6 | 102 of 161 against 47 of 156 | None |
| `withheld-data`, `good` | Withholding, 200 s | Longest gap, 3.3 s against 2.4 | 46 of 113 against 30 of 128 | 27 against 12 |
| `withheld-data`, `slow` | The same | Longest gap, 2.9 s against 2.3 | 31 of 127 against 30 of 128 | 22 against 12 |

The views are those of the 12 s from the scheduled onset, in the first 20 forks. Except for `command`, they were counted and explained at
00089bfa, whose advised runs have the same trace digests.

1. **`region-outages`, `good`.** All 56 advised views had a leader in us-west, whose connections then lose packets. The advised arm is slower in 19 of
   20 forks. `gact explain` was stopped after 14 minutes, so no ablation confirms this cause.
2. **`byzantine-leaders`, `faulty-leaders`.** All 72 advised views had a censor as their leader. No view fails, but the censored session waits one view longer.
   `gact explain` attributes 102% of the effect to `leader_order`, and none to the other fields.
3. **`byzantine-leaders`, `adaptive-adversary`.** All 71 advised views had a censor too, and its forks have nearly the values of the previous case.
   `gact explain` attributes 100% to `leader_order`.
4. **`byzantine-leaders`, `command`.** `simple.js` nominates the 32 lowest live ids, which all censor, so all 76 advised views had a censor. It was not explained by ablation.
5. **`withheld-data`, `good`.** It prefers low ids, which the fault selects: 29 of 34 advised views had a withholding leader, and 16 of them failed.
   `gact explain` names `leader_order` and `peers` in the two seconds before the failed view.
6. **`withheld-data`, `slow`.** It has no more faulty leaders than its control, but 13 of its 17 advised ones fail, against 12 of the control's 30. In the explained
   fork, the nominee 0 leads when the withholding begins, and `leader_order` and `peers` have 98% of the effect. We did not separate that timing from the
   shorter timeout under an advised leader.

## The cases of the known bugs

Each ran on 3562ee88 and on 00089bfa.

| Case | 3562ee88 | Now |
|---|---|---|
| 5 of 16 nodes crash under a timeout of 6 s | Six of eight pairs stall 2 s longer; `unharmed` | `unharmed`, rightly: in 12 seeds the gaps differ by at most 2 ms. Its test disables `leader-heartbeat`, and expects `harmed`. |
| A model that prefers low ids | A lag in 6 of 8 pairs is cleared | `harmed` |
| One of four nodes down at a time | A halt of 100 s passes `progress` | The longest gap is 4 s |
| Half of the links are slower, and unguarded advice stalls | `progress` is not checked in a stall of 120 s | It is checked. The stall lasts 22 s and passes, with and without the slower links; `harmed` |
| A model of 1 s | 132 hints applied | None applied, 119 late |
| A command that is one call behind | 178 hints applied | Exit status 2, with the edit |
| A briefly delayed leader | `failover_ms` is 44 in a gap of 2,033 | 2,087 in a gap of 2,170 |
| 2,048 sessions | A mean latency of 12 s without a warning | 1.5 s |
| `gact check` with a poisoning allocator | A segmentation fault | Exit status 0 |
| A NumPy override; Parquet with a `TMPDIR` that is not UTF-8 | Refused; a `TypeError` | Both work |
