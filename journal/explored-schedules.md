# How many schedules find a bug

**Problem.** Only 1,100 schedules of `gact explore` had run since the rules for restarts, leaders and timeouts changed. The target was 20,000 for each protocol.

| Code | Overrides | Seeds | Jolteon | Simplex | Findings |
|---|---|---|---|---|---|
| 692fc0cb | None | 9401, 9402 | 20,000 | 20,000 | [A false failure of `trace`](bug-view-with-two-leaders.md), twice |
| 08976028 | `guard.level=full` | 9403, 9404 | 4,000 | 4,000 | Two failures of `progress`: [catch-up](bug-abandoned-listed-block.md) and [the window](bug-warm-window-on-cold-connections.md) |
| With those two fixes | The same | 9405, 9406 | 8,000 | 8,000 | None |
| 1bca7e6d | The same; for Simplex, every payload is striped | 9407, 9408 | 3,000 | 3,000 | None |
| e46c3b79 | None | 9411, 9412 | 8,306 | 7,167 | None |

No schedule broke `agreement`, `validity` or `durability`, or raised an exception. Half of the default schedules have a weakened guard, under which `progress` does not count. The first 40,000
missed both failures of it, so 20,000 clean schedules do not exclude such a bug. The reduced schedule of the window failed in 3 of 60 seeds.

**The bounded model check.** At 692fc0cb, Simplex passed eight models with two phases, in 139,984 schedules: `cut-rounds`, `withheld-timeouts`, `signals`, `stale-leader`, `restarts`, `delays`,
`parameters` and `abandoned-tips`.
