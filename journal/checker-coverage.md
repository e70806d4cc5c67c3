# What the checkers could not see

## Problem

At 99cec7e the checkers had no rule for these defects: a commit below q votes, a rejected hint's peers or smaller batch limit in force, most
timers longer than the traced one, a valid hint that was rejected, a node that never left baseline mode, an advised leader in a reserved
view, and a proposal or timeout sent before its sync. The cost budgets needed a checker too. The checkers also imported the leader order
from consensus, so a change there would have changed the findings of stored runs.

## Decisions

| Subject | Options | Choice |
|---|---|---|
| A late timer | A fixed tolerance must cover a pause of any length. The old rule, a delay that equals a hint's timeout within 2 µs, worked only in sim and without pauses. Or the node can record how late its event ran. | `timer_late`, from 16 ms on and rounded up to a power of two, so that nodes share entries. A timer of 2,020 ms against a traced 2,000 now fails. A 45 s live run of 7 nodes with a pause, crashes and a power loss had 2 such records. |
| The quorum | Counting sent votes is not enough: a leader that certifies with q-1 votes is still sent all n. | Each traced header has its parent certificate's signer count. Votes are counted too, which also works on old traces. |
| A smaller batch limit | A small block proves nothing by itself. | A block that claims to be full although the load's largest request fits. This sees nothing if that request is about as large as the window. |
| Peers | The checker could recompute relays and sources, but it would have to repeat their rotation and know the hosts. A statistical test would have false failures. | Consensus reports each peer that it takes from its parameters. This finds wrong parameters, but not a selector that bypasses them. |
| Balances | Tracing them would add five integers per evaluation, and would trust the guard. | The checker recomputes a lower bound on the losses from what is already traced. |
| The budget's bound | A separate test of every interval was planned. Time is lost only while a use is in force, so that test could not fail unless a use had been in force without a balance. | Only that stricter rule is checked. |
| Old runs | Version tests in each checker, or constants in the manifest. | Constants and feature names in the manifest, and a frozen function for manifests of version 1. |

A capped token bucket looks sequential. Its deficit follows d = max(floor, d + loss - refill), which is a cumulative sum plus a running
maximum, so it vectorizes across nodes and segments (`NodeRows.accumulate_above`).

## Wrong guesses

- `omit_defaults` was to keep the encoding of old entries unchanged. msgspec 0.23 ignores it for array-like structs. An old archive keeps
  its digests because it is never re-encoded, and compaction now hashes a journal's entries as they were stored.
- The manifest was to fill in the current constants itself. That made the checkers import consensus again, through the manifest. The
  runtimes now pass them.
- A link of 50 kbit/s did not expose an unmetered `peers` budget, nor did 200 ms of latency an unmetered `shorter-timeout` budget. Both
  planted defects use a leader that withholds payloads.

## False failures

| Runs | Failures |
|---|---|
| 2,600 schedules of `gact explore` (seeds 1 and 7) | 0 |
| 3,248 such schedules, up to 8 times as long, under the full guard with random disabled rules, refill rates of 0 to 10%, scaled forbid rules, clock drift up to 20% and segments of 13 to 64,000 evaluations; `budget` was checked in 1,869 | 0 |
| 29 schedules of that kind on a live cluster | 0 |
| The night's ten scenarios with each of 18 presets, at 31 nodes and a fifteenth of their length | 0 |
| 500 schedules recorded by 99cec7e | The same status as under 99cec7e's checkers, for each of its promises |

## Cost

`benchmarks/trace_cost.py` at 2,000 commands/s, on a shared machine with a load average of about 30. Each pair is 99cec7e / now.

| Run | Bytes per node-round | µs per node-round to read and check |
|---|---|---|
| 1,000 nodes, `good`, 120 s; three alternating timings | 3.1 / 3.1 | 1.26, 1.32, 1.42 / 1.14, 1.49, 1.57 |
| 1,000 nodes, f withholding, random peers, 60 s | 5.9 / 6.4 | 2.52 / 2.22 |
| 150 nodes, a fifth crashed, 300 s | 9.4 / 9.6 | 2.77 / 2.39 |

The differences in time are within the noise of that machine. The medians of the first row suggest about 0.2 µs for the new checks.

## The rules at bfa1273

| Check | Violations |
|---|---|
| `agreement` | Two blocks, execution results or snapshots at one height. A block that does not extend the log. A node that skips or repeats a height, or sees a conflicting commit certificate. A broken voting rule, even without a fork: a second vote in a round, a vote below a timeout certificate's lock, a vote in a view that the node gave up, a vote between losing a disk and rejoining, a vote after a restart in the last committed view or the next, two proposals in a round. A certificate with fewer than q signers in a block that a correct node stored. A committed block with fewer than q votes, or a last committed block without a certified child in the next round. |
| `validity` | A committed run that differs from the client's hash chain, or is repeated or skipped. A read result that differs from a sequential execution of the log on an independent model. |
| `durability` | A vote, a proposal or a timeout that the runtime released before it synced the safety record, or a vote before its payload. A committed block with fewer than 2f+1 such votes, counting each Byzantine node, and each whose records of that round were lost, as one. An acknowledged run that the log lacks. A restart without a synced vote or its block, or from a lost disk, unless a fault rolled that disk back and the node detected it or could not. |
| `envelope` | An accepted or held hint that is malformed, late, outside an envelope or matched by a forbid rule. The checker parses the traced bytes itself. It recomputes the bounds of the built-in rules from the node's rounds and blocks. A rejection by a rule that does not match. A value in force that a limit must withhold. An advised leader without a majority's endorsements, in a reserved view or after a timeout certificate, at any guard level. Advice that lifts the congestion window, or a shortened timeout that binds without a quorum. |
| `trace` | A hint that the runtime delivered and that has no verdict and is not counted as excess, or the reverse. A parameter that is neither a baseline value nor the applied hint's. An applied hint's value that is withheld without a traced limit. A leader that is neither advised nor the baseline's. Behavior that contradicts the trace. |
| `fallback` | Advised mode after `fallback_round_count` misses, or before a streak of `success_streak_round_count`. Advised mode although an alarm or the miss window holds. Baseline mode after such a streak, or for a cause that does not hold. An evaluation extends the streak only if it enters a round on a quorum certificate and accepts a hint for a later round than all earlier hints. The checker recomputes all of this from verdicts, arrival times and observations. |
| `budget` | A use of advice that is in force while its recomputed balance is not positive. A timeout that is extended by more than that balance. Traced waits that differ from those that the log and the clients' stamps give. |
| `progress` | A gap above one of the deadlines below. |

A node could trace the right parameters and use others. The `trace` check therefore compares each parameter with what the node did, in
both runtimes and under all faults.

| Parameter | Violation |
|---|---|
| Timeouts | The node signals or gives up the view early, or has not done so in time. A busy or paused node runs late and records by how much. The checker allows that delay, which is rounded up to a power of two, or 16 ms if none is recorded. |
| Batch limit and window | A block has more commands than the limit, or several requests and more bytes than the window. A leader leaves a request out although the load's largest request fits both limits. |
| Nominee | The node proposes or endorses another nominee. |
| Peers | Consensus reports that it used a relay or a source on advice, and that node is not among the traced peers. |

## The rules at a10a56b5

- `agreement` fails on two blocks, execution results or snapshots at one height, a skipped or repeated height, or a
  commit without the necessary certificates. It also fails on a broken voting rule that caused no fork, such as a second
  vote in a round, or a vote too soon after a restart.
- `validity` fails if a committed request differs from the client's hash chain, or if a read differs from a sequential
  execution of the log on an independent model. It also fails on a block with over 64 MiB of read results.
- `durability` fails on a vote, a proposal or a timeout that left before its sync, on a committed block with fewer than
  2f+1 synced votes, on an acknowledged request that the log lacks, and on a restart that lost synced data without a
  fault. Each Byzantine node counts as a synced vote. If a block has 2f+1 only with nodes whose records were lost,
  `durability` is `not_checked`, and safety `inconclusive`. Only the first copy of a proposal needs a sync.
- `envelope` parses the traced hints itself, and recomputes the rules. It fails on a hint that was wrongly accepted or
  rejected, on a value that a limit must withhold, and, at any guard level, on an advised leader or a substitute that
  was not validly elected.
- `trace` fails on a delivered hint without a verdict, and on a parameter that is neither the baseline's nor the applied
  hint's. It also compares the parameters with the node's behavior: its timeouts, block sizes, nominees and peers. A
  timer may be late by the delay that the node recorded, or by 16 ms. A block that claims to be full must lack the room
  for some session's next request. Each relay or root of a payload, and each source that a node selects to fetch from,
  must be an advised peer or the baseline's, which the checker recomputes. A node may query only sources that it has
  selected since its start. It also fails on a view that other nodes ended without enough signers, and on a leader that
  was suspected before its wait had passed.
- `fallback` recomputes each miss, alarm and streak, and fails on any mode that does not follow from them.
- `budget` fails on a use of advice that is in force without a positive balance, and on a timeout that is extended by
  more than its balance.
- `progress` fails on a gap above one of its deadlines.

T, M, I and D are defined in docs/reference/promises.md. A node counts as faulty while a fault affects it (for a
partition: on every side but the largest), from the start of its Byzantine window on, and until it has rejoined after a
rollback. A `bandwidth` fault does not count if its link meets the capacity condition and relays the peak load within a
round interval. The run is cut into *healthy periods*, in each of which at most f different nodes are faulty. Deadlines
apply within a period. They assume that the configured network and hardware can complete a round within the largest
timeout. A `latency` or `slow_disk` fault lasts one delay beyond its window, or the sum of the delays that overlap. For
a session's deadline, the `nodes` that a partition cuts off from the clients are faulty, however many.

Sessions take turns when blocks are full. A full block is a *turn* if it serves a session that no full block has served
since the wait began, or within the last 1,024. A session's deadline grows by the time that each turn took, at most 2 (M
+ I), up to that maximum once for each other session.

If a run ends more than 5T into a gap of the cluster, a node or a session, but before its deadline, `progress` is
`not_checked` and the verdict warns. The same holds if it ends with more than f nodes faulty and no commit in its last
T, and if a halt with a quorum lasts longer than the shortest D and lies in no single healthy period. A halted run
therefore never passes.

- A run drains until a correct node has committed every acknowledged command. If `drain_timeout_s` ends it earlier,
  `durability` has a note with the number of commands that it could not check.

The `budget` checker keeps its own token buckets, and charges only what the trace proves a node lost by its own advice.
The comparison with the control covers other losses.
