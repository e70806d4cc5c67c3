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
| 63ac3cae | 5,000 of them, with a better hidden history | Schedules 4749 and 4917 fail; see below. |
| b4e1eea5 | 5,000 of `gact explore --seed 9601` for each protocol | No violation |

In both failed schedules, seven of nine nodes have stopped. Over 20 s later, a restored node that still runs installs a snapshot from the other running one. No quorum is left, but the
assertion "a quorum still commits" compares every node's height. Neither the assertion nor the node was changed. We did not find out why the two had not heard f + 1 notices before the others exited.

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

## The night

`examples/night.toml` with 7300 added to each seed, once, at 3d6d2d9b. Other jobs shared the 32 cores for about a fifth of the time, so the wall time is too high.

| | 1d686f08, other seeds | 3d6d2d9b |
|---|---|---|
| Finished | 400 | 400, with no failed promise |
| Wall time, s; experiments per hour | 3,145; 458 | 3,418; 421 |
| Core-hours | 26.6 | 27.9 |
| `harmed` in liveness | 54 | 50 |
| `inconclusive` in liveness | 21 | 24 |

Two more are `inconclusive` only in recovery. The harms are of `good` (14), `faulty-leaders` (12), `adaptive-adversary` (9), `command` (9), `stale` (3), `slow` (2) and `split` (1). None is of `hung` or `flapping`.
They were not examined singly. All 20 sampled replays were identical.

| Phase | Count | Half finished, s | 90% | Last | CPU-s |
|---|---|---|---|---|---|
| Controls | 100 | 2,191 | 3,167 | 3,251 | 5,700 |
| Advised runs | 400 | 2,210 | 3,181 | 3,272 | 27,200 |
| Later trials | 34,631 | | | | 49,600 |
| Replicate runs | 313 | 2,517 | 3,138 | 3,352 | 10,700 |
| Verdicts, replays and checkpoints | 400 | 2,268 | 3,202 | 3,371 | 3,600 |

Until 3,059 s the cores were idle for 0.7% of the time. In the last 359 s they were idle for 36%, while the pairs of `withheld-data` ran in turn.

## Clients

A model that wrote none of the code recorded 29,201 calls under 19 kinds of fault at 1d686f08, and found no violation. Its checker found none in 5,579 further calls at 2b352bb8, with 1,024 sessions and frequent snapshots.
