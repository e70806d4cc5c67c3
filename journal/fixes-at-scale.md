# The fixes of 0.4.0's bugs at scale

## Questions

Each needs hundreds of experiments, so they run together on one machine with 32 cores.

1. Do 5,000 schedules hold under the [rule for conflicts](conflict-rule.md), and 5,000 explored ones per protocol under the
   [extended notices](rolling-restart.md#notices-for-a-third-view)?
2. Which rolling restarts still halt, among 300 with 4 to 150 nodes?
3. Are at most 0.5% of 400 placebos `harmed`, and at most 5% `inconclusive`?
4. Are as many planted harms found as at 1d686f08, on the same seeds?
5. Does a whole night on new seeds keep every promise, and what did the fixes cost it?

## Schedules

| Commit | Schedules | Result |
|---|---|---|
| b4e1eea5 | 5,000 of `tests/support/conflict_schedules.py` | Two lost the put, which a few hundred on a small machine had not shown. |
| 449a9afd | 20,000 of them | None failed, after a fix and one relaxed assertion, which a second model checked. |
| 3d6d2d9b | 5,000 of them | None failed. |
| b4e1eea5 | 5,000 of `gact explore --seed 9601` for each protocol | No violation |

[rolling-restart.md](rolling-restart.md#notices-for-a-third-view) has the 300 rolling restarts.

## Verdicts

`benchmarks/verdict_errors.py`, on seeds that no fix was tuned on. The planted cases have seeds 7101 to 7105 in each row.

| Commit | Of 432 placebos: `harmed`, `inconclusive` | Of 225 planted harms: `harmed` | Of 85 planted placebos: `harmed`, `inconclusive` | CPU time of `planted`, as a multiple of its first pairs' |
|---|---|---|---|---|
| 1d686f08 | Not run | 208 | 1, 4 | 22.7 |
| b4e1eea5 | 0, 0 (seeds 7001 to 7012) | 209 | 1, 5 | 27.9 |
| 875a5f1c | 1, 6 (seeds 7021 to 7032) | 209 | 1, 5 | 27.3 |

- The two rows of placebos differ in both seeds and code, so we do not know which raised the count. Without a row for 1d686f08, they do not show a gain either.
- `leader-one-of-five` is missed in every seed, before and after. `other-beside-gains-150` was found in five seeds before, and in four now. Two other cases gained one each.
- The night's `hung` advisor that 0.4.0 called `harmed` 1,000 s after its last hint is `unharmed` at b4e1eea5.

## Clients

A model that wrote none of the code recorded 29,201 calls under 19 kinds of fault at 1d686f08, and found no violation. Its checker found none in 5,579 further calls at 2b352bb8, with 1,024 sessions and frequent snapshots.
