# Checkers passed violations

Found by reading the journal's own lists of what the checkers cannot see. A defect was planted for each, and passed before its fix.

| Check | Blind spot | Fix |
|---|---|---|
| `progress` | Each full block added 12.8 s to a session's deadline, so a starved session among 64 had 892 s. | A full block counts only if it serves a session that had no turn during the wait, and only with the time that it took. That session now fails after about 90 s. |
| `trace` | A block that claimed to be full was excused if the run's largest request did not fit, whenever that was sent. | It is compared with the requests that it can have left out: each session's next one, if that was already scheduled. |
| `durability` | A node with an unscheduled fault counted as a synced vote in every round that its trace lacked. | A process that exits has traced every vote that it sent, so it counts for nothing. If a block needs a node whose records were really lost, the result is `not_checked`, and safety `inconclusive`. |

**Tests.** The last three of `tests/defects/test_checkers.py`; `test_commit_with_too_few_copies_fails_durability`

**False failures.** None in 1,500 schedules of `gact explore --seed 41`, and none in 120 random runs with blocks of 8 to 256 KiB, up to
300 sessions and up to four times the capacity. In 40 of those the p99 latency was above the plain deadline.

**Cost.** The manifest has the constant `turn_history_block_count`. Stored runs lack it, and keep the earlier deadline.

## Relays

`trace` trusted consensus to report the relays that it took from advice. Both runtimes now record the recipients of each payload that a
leader multicasts, with the signers of its parent's QC (`SentPayload`). The checker recomputes each group's baseline relay from the
manifest's `relay_groups`, which depend on the nodes' hosts. Test: `test_relay_selection_that_bypasses_the_parameters_fails_trace`.
Cost: one record per relayed block, of about 200 bytes at 1,000 nodes (by estimate), and other trace digests for such runs.

## Waits

`budget` counted at most three rounds of a command's wait, and none before a failed view. The guard had the same counts, so a stricter
checker alone would have failed every correct guard. A block's summary now has 15 rounds, which span two reserved views' first blocks,
and both keep the leaders of the rounds before a gap. Only the rounds without a known block are left out.

A round's waits show after the commands that allow them. A session whose stamps are always 15 rounds old would therefore be charged
in each reserved view, so a group carries at least half the square of its mean wait. That is above the former carry from 5.7 rounds on.

Mean latency in ms before and after, at 31 nodes and 300 commands/s, where f nodes hold the commands of 8 sessions (600 s, seeds 1 and 2):

| Hold | `faulty-leaders` | `good` |
|---|---|---|
| 700 ms | 769, 779: unchanged | 696, 778: unchanged |
| 4,800 ms | 1,109, 1,019 to 1,039, 999 | 932, 964 to 791, 921 |

With `good`, the night's ten scenarios have the same latency and advised views at that size (one seed).

**Tests.** `test_budget_charge_grows_with_the_wait_that_advised_leaders_add`;
`test_each_round_of_a_long_wait_is_charged_also_before_a_failed_view`; `test_session_whose_stamps_are_always_fifteen_rounds_old_is_not_charged`

**False failures.** None in 800 schedules of `gact explore --seed 53`, and none in 300 with every payload relayed (seed 52).

**Cost.** Stale stamps can spend the `leader` budget five times as fast. The manifest has `waits.max_round_count`; stored runs keep 3.

## Sources

`trace` saw a wrong parameter, but not a selector of fetch sources that bypassed its parameters and reported nothing. Consensus now
records every selection (`SelectedSource`), and both runtimes the recipient of every query (`SentQuery`). The checker counts a node's
selections itself and recomputes the baseline's. A traced peer may replace every other one. A query must go to a selected source.

An earlier estimate of 125 bytes per node and round had ruled this out. It was wrong: nodes share the entry with the signers, and only
rounds with a fetch have records.

**Not seen.** A download and the payload fetch reuse a source, so a query counts as explained by any selection since the node's start.
The signers in the record come from consensus.

**Test.** `test_source_selection_that_bypasses_the_parameters_fails_trace`, with three planted defects.

**Cost.** Two records per query, and other trace digests for runs with a fetch. The manifest has `source_stride` and `host_groups`.
