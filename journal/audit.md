# The independent audit

The product's checkers read evidence that the product records. `tests/audit/` checks the same promises from outside, with
`gact.AsyncClient` and the command line only. A model that wrote none of the product wrote it.
[The audit of 0.2.0](#the-audit-of-020) lists the promises, and later entries have the results [after new leader rules](audit-after-new-leader-rules.md),
[after Simplex](audit-after-simplex.md) and [for 0.4.0](audit-of-0.4.0.md).

```sh
pytest tests/audit                              # unit tests of the checks, and the quick form
python -m tests.audit run --output DIR          # also --scenario NAME, --seed N, --workers N
python -m tests.audit run --output DIR --previous-python PYTHON   # and 4 upgrades from that installation; repeatable
python -m tests.audit record --directory CLUSTER --output RECORD --duration-s 120
python -m tests.audit scan --directory CLUSTER --name OUTAGE    # on each host, before its nodes restart
python -m tests.audit check --record RECORD --outage-s SECONDS HOST_DIRECTORY...
```

`record`, `scan` and `check` are for faults that you cause yourself, such as cutting the power of real machines. Use a new
cluster, and run `record` on a machine that stays up. `check` needs each host's `cluster.json`, `standing.json`, `trace/` and
`scans/`. Give `run` two idle cores per worker: its deadlines assume that a node gets a CPU.

## Method

Four client processes offer 20,000 commands/s, 40% of them gets, on 20,000 keys with Zipf exponent 1.1. Each put has a
unique value, and 2% go to a key that is written once. Each call is written to a file before it is made. One client has a
3 s timeout, and one is killed and replaced every 7 s. At the end, every key is read.

| Scenarios | Nodes | Faults |
|---|---|---|
| 5 | 4 to 16 | Kill of the leader, of f+1 and of all nodes, also during recovery; pauses; three kinds of partition; rollback, wipe and damage of f disks, also with a kill of all. One has only puts, and one has 6 kB values at 1,200 commands/s. |
| 2 | 7 | The disk faults beside a `corrupt-sync` node, and beside an `equivocate` node with the guard off |
| 12 | 7 | Each Byzantine behavior at f nodes, each with another hostile advisor; kill of the leader and of all |
| 4 | 4, 7 | Kills and other faults under each of: a load of 2.7 times the capacity; 20 Mbit/s `wan` links with 1% loss; a restored data directory beside f equivocating nodes; hints padded to 16,000 bytes, with floods of 200 |
| 3 | 4, 7 | The operator's procedures: a rolling wipe; replacing each of four loopback hosts; `cluster recover` on one host and on four |
| 4 | 4, 7 | Those procedures beside Byzantine nodes, whose disks and signing records are stale at `recover`; a killed `recover` |
| 1 | 34 | Restarts through the shared poll, with rolled-back and wiped disks, beside three equivocating nodes |
| 4 per release | 4, 7 | An earlier release's cluster is killed under load and restarted by this one: intact, with f lost disks, halted, and on four hosts |
| 3 | 4, 16 | Kills under each of: 600 kB values at 10 Mbit/s; overloaded links; a new owner for each session every 4 s |
| 2 | 7, 31 | `gact run` with faults or equivocation, then `gact replay` |

The streak is 6 instead of 20, so that modes switch between faults.

## Promises

Counts are from the full form at commit 2c71935: 20 of 20 scenarios passed, in 319 s and 35 CPU-minutes, on 32 cores with a
load average of about 80. Clients made 20.4 million calls and got 16.5 million answers; the rest timed out after 3 s or
belonged to killed clients.

| Promise | Check | Checked | Found |
|---|---|---|---|
| `agreement`, also with the guard off | One block digest, state digest and position range per height in `gact log` | 22,354 comparisons | |
| `validity`: sent and unaltered; `may_commit` = false changes nothing | Each byte of a read value belongs to a started, not withdrawn put of that key | 5.4 million gets | |
| Linearizable calls, across client restarts | The zone test for registers with unique values; a unit test compares it with a search of all orders | 18.5 million calls | |
| Session order, for timed-out puts too | No get sees a put that a later one of its session replaced | 5.2 million gets | |
| Runs once | The log's command count lies between the answered and the sent calls; a repeated put also breaks linearizability | 16.5 million calls | |
| `durability`: survival | The final read of each acknowledged key | 497,993 keys | |
| `durability`: bytes on 2f+1 disks | With all nodes dead, search their files for each acknowledged write-once value. A Byzantine node counts as a copy. | 258,318 values | |
| `envelope` | Ranges, lists, age, rate and operator's rules recomputed from `gact trace` | 29,616 hints | |
| `trace`: no parameter without a record | Each value in force is the baseline's or the last applied hint's | 28,309 evaluations | |
| `trace`: complete, append-only | Contiguous indexes across restarts; comparison with the advisor's own log | 10,614 hints | 3 |
| `fallback` | Misses, miss window and streak recomputed | 1,428 switches | |
| `progress` | After each fault, a commit within 42 s and on all nodes within 84 s; an answer per session within 85.5 s | 83 recoveries, at most 23 s; longest wait 34 s | 1 |
| `replay` | Status 0, and status 1 with one inverted byte | 2 runs | |
| The verdict is right | Its counts equal the recomputed ones; review of `gact.checks` | 2 runs | 2, 4 |

Not checked here: that the bytes were synced, because SIGKILL keeps the page cache (see [Real power loss](#real-power-loss)); the
three built-in forbid rules and the progress monitor, whose inputs `gact trace` does not print; the time from the third miss
to the switch, beyond its being the same evaluation; and `gact.Client`, a wrapper of `AsyncClient`.

Each check has a unit test in which it fails. Two defects planted in the client failed the quick form too: repeating the
puts of every 50th run broke two checks, and acknowledging a put when it is signed broke five. The command count missed the
first, because killed clients and repeatable gets leave it slack.

## Findings

All four are fixed.

1. **Block sync could livelock, and stop the cluster for good with only f nodes down** (cc78577). With blocks above
   2 MiB a sync response is one block. If the node already held it, or its tip was on an abandoned branch, the tip did not
   move and the same request repeated. Found by reading the code: the first 19 scenarios missed it, because the cluster
   never needed the lagging node. `large-values` now does: no commit in 84 s before the fix, recovery within 10.3 s after
   it. The schedules of `gact explore`, changed to 4 kB blocks, 300-byte commands and a crash that never ends, failed 5
   times in 575 before and never in 2,452 after.
2. **`progress` passed for a session that was never served, and for a node that never caught up** (f89890e). Their
   deadlines exceed a default run, and only the cluster's open stall gave `not_checked`.
3. **`gact trace` interleaved a node's rows after a standing cluster's full restart** (ba07e77). It sorted by a clock
   that restarts at zero. Found by `record` and `check` on two loopback hosts.
4. **After a real power loss of 2f+1 nodes, the count of synced copies could not fail.** Each such node counted as a copy
   of every block of the run. Found by reading the code, and not reproduced.

Reading the restart rules, log recovery, segment reuse, snapshot offers and the client's rebasing found no lost or wrong answer.

## Errors in the audit itself

| Wrong assumption | Symptom | Now |
|---|---|---|
| Every node gets every hint, once | Four scenarios failed | A node is sent only the hints for events that it reported over an open link, and may get one twice after a restart. The check requires the former and allows the latter. |
| A client outlives the session deadline | `starvation` passed during the 84 s stall | Gaps are measured across client restarts. |
| Some put is acknowledged in the 2 s before a kill | Two scenarios had nothing to check | All acknowledged write-once puts are searched. |
| Shortening a put's interval enforces session order | A unit test accepted a reordered pair | `check_session_order` compares the puts. |

## Review of changed tests

No commit up to 2c71935 changed a fault test's seed.

| Change | Assessment |
|---|---|
| 9b4e525, `test_view_change.py` | Weaker: proposals and votes had no bound. cc78577 restored one. |
| 9b4e525, `test_dissemination.py` | More direct, but no longer showed that fetches stop. cc78577 restored that. |
| `test_byzantine.py` | It has one commit, so there is no earlier version to compare. It requires each promise that has evidence, every command acknowledged, and a sign of each behavior. |
| fc56b77, `storage/test_fuzzing.py` | Weaker: with the last segment deleted, an `intact` result need not keep the checkpoint or the closed segments. The code passes the stricter assertion too. |
| fc56b77, `storage/test_store.py`, `test_recovery.py` | The flat-disk reference and the checkpoint heights changed for segment reuse. The crash test covers more operations than before. |
| d7dc85b, `cluster/test_experiment.py` | Stricter: it requires a rejoin. |

## Repeat after the speed work

At commit f94e2c3, with the audit and its seed unchanged, 20 of 20 scenarios passed in the only run: 271 s and 27
CPU-minutes, on 32 cores with a load average of about 70. Clients made 18.0 million calls and got 14.3 million answers.

| Check | Checked in the 20 scenarios | Checked in the real power loss |
|---|---|---|
| Agreement, comparisons | 18,640 | 4,682 |
| Read values | 4,679,925 | 1,077,835 |
| Linearizability, calls | 16,109,135 | 2,755,417 |
| Session order, gets | 4,495,981 | 1,063,641 |
| Command count, answered calls | 14,289,803 | 2,637,912 |
| Survival, keys | 465,102 | 51,044 |
| Bytes on 2f+1 disks, values | 220,028 | not checked |
| Envelope, hints | 25,186 | 5,248 |
| Parameters and modes, evaluations | 24,093, with 1,206 switches | 5,300, with 107 switches |
| Hints in the advisor's own log | 9,025 | not checked |
| Recoveries | 83, at most 15.7 s | not checked |
| Longest wait for an answer | 34.9 s | 13.5 s |
| Replay and verdict, runs | 2 | not checked |

### Real power loss

The product's lead developer, not the auditor, ran `record` and `check` and supplied these counts. Sixteen nodes (f = 4)
ran on four 2-core virtual machines with `adaptive-adversary`; a fifth machine offered 20,000 commands/s for 150 s. One host
lost power at 20 s, and all four at 55 s and 100 s. Each loss dropped the unsynced writes.

The first run, at 1d74fbc, lost nothing and was linearizable over 2,794,635 calls, but failed `envelope` (finding 6). The
second, at f94e2c3, passed every check.

### Findings

Both are fixed. Neither gave a wrong answer.

5. **Two digest caches retained unverified byte strings of any size** (introduced in 8afcc2c, fixed in f94e2c3). Their keys
   were the Merkle siblings and session heads of replies and snapshot offers. 384 rejected replies of 1 MiB left 385 MiB in
   a client, and under 1 MiB after the fix; a message may have 17 MiB. Found by reading the code.
6. **A standing cluster on several hosts never called its advisor** (c3a9702). Each host's advisor waited for a majority of
   all nodes, but only that host's nodes report to it. Found because a check with nothing to check fails. The 20 scenarios
   missed it, because they use one host.

### Speed changes against reference versions

One-off scripts compared the optimized code at 1d74fbc with the code that it replaced. They found no difference.

| Change | Reference | Comparisons |
|---|---|---|
| Verification with pyblst | The arkworks version, on valid aggregates; repeated and cancelling keys; identity, off-curve, non-subgroup and non-canonical points; flag bits; wrong lengths. None raised or panicked. | 4,539 |
| Signing with pyblst | The arkworks version's bytes | 1,500 random keys |
| Mempool pruning | A scan of each queue | 88,148 |
| Skipped deadline updates | The minimum of the five timers after each message | 1,054,572 |
| The guard's shared step | An evaluation without either cache | 276,450 |
| `has_view_block` | A scan of the tree | 94,064 |

The last four ran inside 254 schedules of `gact explore`. The other new caches were only read; each key covers its inputs.

### Changed tests

No commit from 2c71935 to f94e2c3 changed an existing fault test's seed, limits or workload.

| Change | Assessment |
|---|---|
| 9ab4023, `test_slow_network.py` | Weaker than its uncommitted first form, which required `progress` to pass. That form was wrong: with silent leaders the run drains 14.3 s after its last commit, against a 58.8 s deadline, and so is `not_checked`. But the replacement, "longest gap within the deadline", passed in both cases with a planted node that reports no commit after 100 s. 1ea6907 requires `pass` without silent leaders, a drained run, and each correct node within one block of the highest; the planted node fails both cases. The old timeout growth exceeds the deadline in both, with gaps of 65 s and 98 s. |
| `storage/test_fuzzing.py` | Stricter: an `intact` result must again keep the checkpoint and the closed segments. |
| `client/test_library.py` | Expects status 0 instead of 2 for an absent key, as the command now returns. Not a fault test. |
| `guard/test_rules.py` | The test of `Policy.digest` was deleted with that property. |

## The last source commit

The full form was repeated at f497bfc, after a fix to the simulator and one to a chart: 20 of 20 scenarios passed.

## After the sandbox, the cost budgets and evidence binding

The audit's advisor now logs to standard error, so it runs confined. The trace checks cover the new rules: a timeout that the
budget reduced, the binding timeout, `call_delay_ms`, a streak that needs a newer `observed_round`, and a trace that starts at
evaluation 0. At fb698d9, with the node as step functions, 6 of the 20 full scenarios were run, and passed, with 5.9 million
client calls: `processes`, `short-rounds`, `equivocate`, `replay-messages`, `slow-leader` and `replay-byzantine`.

The command line was also tried with 16 Python and 22 command advisors that misbehave, and with files of a run and a campaign
deleted, emptied or changed by one bit. Damage in the middle of a file found nothing. The findings came from chosen bytes,
from two changes at once, and from output before an advisor's start.

| Finding | Fix |
|---|---|
| One flipped bit in `timeseries.parquet` aborted the process inside Polars, which was the damage detector. | `series.json` has the digests. |
| A damaged private key failed the `replay` promise, also after the key was restored. | Replay compares each key with its public key first. |
| A flipped bit in a verdict's `format_version` read as a later version, so no resumption rebuilt it. | The checksum is verified before the version. |
| A campaign reported the verdict of another experiment after the file was copied over its own. | It is an error row. |
| With a damaged verdict and no `control/`, replay printed "identical" and stored `not_checked`. | It is a mismatch. |
| A command advisor that printed an empty line and then failed an import had "started". | Only a wait for input, a hint or 1 MiB of output is a start. |
| One line of banner hid that an advisor never answered, so the verdict was `unharmed`. | Only output after the start is an answer. |
| `cluster up` and `cluster status` did not show a crashed advisor or a changed copy. | They warn. |
| CRLF in a `#!` line, or a missing execute permission, was attributed to the sandbox. | The message names the cause. |
| An empty directory in `advisor.files` made the stored `experiment.toml` invalid. | It is copied. |
| A new script beside the advisor prevented a resumption, and the message named no file. | It names the file. |

Not changed: a receiver trusts a frame's `is_recorded` flag, and that a proposal's sender stored the payload. Removing that trust
means storing each broadcast at every receiver. No Byzantine behavior reaches the recording, and a standing cluster records no inputs.

| Changed test | Assessment |
|---|---|
| `trace/test_conversion.py` | Weaker: an equality became a subset. It holds as an equality without four named fields. |
| `guard/test_baseline.py` | Weaker: the window replaced the batch limit, and nothing asserted that the limit is now constant. |
| `defects/test_checkers.py` | It no longer requires "fired after 6001 ms", because the checker can report the timer before it fires. |
| `runtime/sim/test_simulation.py` | It allows 3 executions of a height instead of 2, and still 2 per origin of the state. That bounds a cost. |
| `faults/test_slow_network.py` | Exactly 2 view changes instead of at least 3, without Byzantine nodes. The assertions on progress are unchanged. |
| The others | As strict or stricter. The deleted tests of the report and of journal rotation have replacements. |

## Repeat on the rebuilt system

A second auditor, who wrote none of the product, listed the promises again from the documentation. At 25c9e5c with seed 7, the
20 earlier scenarios and four new ones passed, with 23.8 million calls. At a9146e4 with seed 8, and with the new checks of the
sandbox and the budget, 24 of 24 passed. No scenario failed or was retried. The counts below are from that second run: 22.7 million
calls and 18.2 million answers in six minutes, on 32 cores with a load average of about 80.

| Promise | How it was checked | Violations | Not covered |
|---|---|---|---|
| `agreement` | 21,953 comparisons of log rows, also with the guard off | 0 | More than 31 nodes; the simulator |
| `validity`, linearizable calls, `may_commit` | 6.2 million read values; 20.4 million calls; session order of 5.9 million gets; the command count | 0 | Values above 6 kB; Byzantine clients |
| `durability` | Final reads of 575,662 keys; 278,587 values found on 2f+1 disks | 0 | That bytes were synced: this repeat had no real power loss |
| A restored disk beside f Byzantine nodes is safe | Two rollbacks of a correct node at n = 4, under all client and log checks | 0 | The schedule does not force a second vote, so it could pass without the signing record. |
| `envelope` | 29,653 hints recomputed, among them padded ones and floods | 0 | The built-in forbid rules |
| `trace` | Indexes of 30,154 evaluations; parameters of 28,634; 11,872 hints against the advisor's log | 0 | That nodes use the traced values; the trace's size under padding |
| `fallback` | 28,634 evaluations, with up to 1,234 switches | 0 | That a node does return after each complete streak |
| `progress`, also under overload and on thin links | 98 recoveries, at most 20.0 s; a session's longest wait for an answer was 54.1 s, against a deadline of 85.5 s | 0 | Links below 20 Mbit/s; backlogs above 160,000 calls |
| `budget` | In 26,042 rounds, the timeout's extension against an upper bound of the `longer-timeout` balance | 0 | The other four uses of advice, and debts across restarts. For them only the product's checker ran, in two runs. |
| `replay`; damaged evidence is noticed | Two live runs, each also with one inverted byte | 0 | Replay of simulated runs; files other than the trace |
| The sandbox | In 7 starts, the advisor tried to read the experiment file, write beside it, list the keys and see the audit's process. Without the sandbox all four succeed. | 0 | The network, the environment, and the limits on memory, processes and logs |
| The verdict | Its statuses of the promises and three counts, in two runs | 0 | Harm, apart from the study below |
| Stored data of 99cec7e opens | Not checked | | A standing cluster that 99cec7e wrote and this version restarts |
| Campaigns, searches and explanations | Not checked | | All |

The wait of 54.1 s was in `processes`, whose faults follow each other within seconds; it was 35.3 s with seed 7. Its cause was not examined.

### A wrong `agreement` failure

With the planted defect `vote_before_fsync`, `agreement` reported that the last block's child had "at most 0 votes", although the
votes were traced. The checker knew a child only from the record of its sync, and the defect has none. On correct code each vote
follows such a record, so the message could appear only beside a true failure of `durability`. 909ee0f counts the votes by round.

### A mean latency of 1.33 times the control's that was `unharmed`

The case has 40 nodes, lasts 160 s, and has one `slow-leader` node, which the advice nominates for about a minute under an
`envelope-only` guard. In nine new draws, with the advice sent to all nodes, `sensitivity` was 1.27 to 1.51. Ratios of 1.39 and 1.48
were below theirs and `unharmed`; the other seven were above theirs and `harmed`. The verdict therefore does what it states.

The bound consists of two allowances: 17% for a longer stall, and up to 34% for more faulty leaders. In this scenario that is far too
much, because 16 controls had a standard deviation of 2.9%. The alternative that was tried scales the second allowance by the
latency above its 10th percentile, instead of by the whole mean. It gave a sensitivity of 1.20 to 1.29. To count its false alarms, 30
controls with different leader orders were run at 150 nodes, and one was compared with up to six others in 300 draws:

| Faults | Mean latency of the controls | False alarms, current | With the alternative |
|---|---|---|---|
| A tenth crashed for 120 of 160 s | 805 to 1,286 ms | 0 | 2 |
| A tenth crashed for 30 of 80 s | 670 to 1,399 ms | 3 | 10 |
| f nodes silent for 60 of 110 s | 1,032 to 3,890 ms | 6 | 6 |

The allowance stays. The last two rows also show that, in short runs whose leaders all differ, the current bound exceeds its nominal
0.5% of false alarms. The draws share 30 runs, so these rates are rough.

### Changed tests

| Changed test | Assessment |
|---|---|
| `test_promise_that_fails_only_in_the_control_is_a_finding` | Weaker: 00cd371 accepted the wrong `agreement` failure. 909ee0f restored it. |
| `test_noise_from_packet_loss_is_not_confirmed` | Weaker: after 2b302fc no trial had a ratio above 1, so noise selected no winner. It now runs a second seed too, and requires a trial above 1.01. Of seeds 1 to 5, none was confirmed. |
| `test_export_frees_the_overlay_as_it_builds_the_snapshot` | The bound of 2.5 still separates the cases. In a new process the peak is 2.48 times the state, and 3.37 if no shard is freed. |
| `checks/test_validity_model.py`, `state/` | As strict, with the same sequential references and the same digest constant. They add result limits, colliding keys and values that span chunks. |
| `replication/test_sync_limits.py` | Still an exact list. It has three more blocks, because pruning now keeps three views. |
| `faults/test_conditions.py` | The same rates in another unit, and one more assertion. |
| `test_round_updates_the_pace`, `test_endorser_carries_the_whole_loss_of_an_advised_view` | Still exact. The expected charges rose with the documented rule. |
| The Ray test's teardown, `list_workers` | No assertion was weakened. The list has spawned and forked workers, and no server. |
| `test_node_that_signs_differently_fails_at_its_first_signed_message` | The same pattern, without the command line. Two other tests require its exit status. |
| `test_changed_evidence_is_reported_and_nothing_is_written` | It has two more cases. The message may now be on either stream, and "identical" on neither. |
| The report's replaced tests | As strict or stricter: headlines are compared whole. The t quantile is now tested there at one degree of freedom only. |

## After the request tables, first starts and recovery

A third auditor, a model that wrote none of the product, listed the promises again from the documentation, and added nine scenarios.
No virtual machines were available, so **a real power loss was not part of this check**. SIGKILL keeps the page cache.

At b38a09e with seed 13, 34 of 34 scenarios passed in the only run: nine minutes with eight workers, on 32 cores with a load average of
about 65. Clients made 38.4 million calls and got 29.9 million answers. At d4d2e7e, whose changes are in the sandbox, the consent to plug-ins and
the loading of kernels, eight scenarios were run with seed 14, and passed: `recover`, `upgrade`, `upgrade-halted`, `rolling-wipe`,
`session-takeover`, `processes` and both replays. The counts are from b38a09e.

| Promise | How it was checked | Violations | Not covered |
|---|---|---|---|
| `agreement` | 35,300 comparisons of log rows, also with the guard off | 0 | More than 31 nodes |
| `validity`, linearizable calls, `may_commit` | 10.8 million read values; 34.0 million calls; session order of 10.4 million gets; the command count | 0 | Byzantine clients |
| `durability` | Final reads of 873,967 keys; 432,504 values found on 2f+1 disks | 0 | That bytes were synced |
| `envelope` | 46,461 hints recomputed | 0 | The built-in forbid rules |
| `trace` | Indexes of 48,082 evaluations; parameters of 45,401; 15,771 hints against the advisor's log | 0 | The traces of replaced hosts, which are deleted with them |
| `fallback` | 45,401 evaluations, with up to 1,966 switches | 0 | The alarms |
| `progress` | 141 recoveries, at most 27.4 s. A session waited at most 31.6 s for an answer, or 71.4 s where the operator halted four hosts. | 0 | Links below 10 Mbit/s |
| `budget` | The timeout's extension in 41,704 rounds | 0 | The other four uses, for which only the product's checker ran, in two runs |
| `replay`, the verdict's counts, the sandbox | Two live runs, each also with one inverted byte; 36 accesses by the advisor | 0 | As in the previous repeat |
| A rolling wipe and a replaced host are safe if each `up` exits with 0. | Eight wipes, half of them with the signing record, and eight replacements, under all client checks | 0 | A Byzantine node during them; a false `--first-start` |
| `recover` loses nothing with a quorum of disks, and otherwise needs `--accept-data-loss`. | Six recoveries, one with `--from` on four hosts. Five had only n - q + 1 disks, and lost nothing either. | 0 | An interrupted `recover`; Byzantine disks |
| A cluster of 66a7e1c restarts with its data. | Its nodes and clients were killed under load, and replaced: with intact disks, with f lost ones, and through `recover`. | 0 | 99cec7e; several hosts |
| A put that the client accepts can commit. | 600 kB values among small ones, with 16 nodes at 10 Mbit/s, where the limit is 625 kB | 0 | Links that are slower than declared |
| A session's new owner runs no command twice. | An owner is killed every second, beside a node that replays messages. | 0 | Two owners at once |
| Overload costs only time. | Full mempools; and 2,000 calls/s with 1 kB values at 10 Mbit/s, of which 514/s were answered | 0 | |

### Can the checks still fail?

| Subject | Trial | Result |
|---|---|---|
| The audit's `recover` scenario | `recover` drops the last three blocks. | The product refuses: "a certificate commits a block outside it". |
| | The same, with that warning removed | Four checks fail: 1,355 overwritten values were read, 676 puts were reordered, 180 keys were lost, and values were on no disk. |
| `validity` on request tables and pooled values | One defect in one block of a simulated run: a flipped result bit, eight undone puts or eight shifted value addresses, each at three heights; a dropped request; two swapped requests | It failed in all 11. |
| The guard's trace | Each node's guard was run again from its own records, in 1 live and 12 simulated runs with 12 advisors, 8 Byzantine behaviors, a lost disk, a power loss and a pause | All 27,700 decisions and their balances were equal. |
| The other checkers | Their changes since 66a7e1c were read, not mutated. | `envelope`, `fallback`, `durability` and `budget` became stricter. Without an advisor, the checks of bounds and budgets are skipped, and `trace` covers that case. |

A generated value is now a range of a pool with 65,521 offsets, so a single stale read has the right bytes once in 65,521 times.
`validity` computes request digests with the product's own function; `tests/state/test_content.py` flips every bit of a request against it.

### Errors in the audit itself

Five scenario runs failed before the last repeat. None was a fault of the product.

| Scenario | Symptom | Cause and evidence | Now |
|---|---|---|---|
| `stretch-timeout` | It never started. | Its advisor was a benchmark's label, and the test suite runs only the quick form. | A scripted advisor. A test validates every scenario. |
| `overloaded-links` | One session had no answer for 138 s. | Its calls timed out after 3 s in a longer queue. Gets returned 414 to 721 puts of each of its owners, and the other sessions waited at most 18.5 s. | Its timeout became 15 s, and is 3 s again since `bug-backlog-starves-its-client.md`. |
| `replaced-hosts` | No answer for 155 s | The scenario itself halts the cluster, and `up` waits for `start_timeout_s` there. | The time from the operator's stop to the new epoch is added to the deadline. |
| `replaced-hosts` | "First commit after 52.7 s" | At a load average of 86 each command took seconds, and four hosts were polled in turn. Clients got answers throughout, with gaps of at most 6.3 s. | The hosts are polled concurrently. |
| `upgrade-halted` | Omitted hints | The restarted advisor repeated hints byte for byte, so the check misplaced the end of a process. | A hint depends on its round. |

### Changed tests

From 66a7e1c on, no test in `tests/faults/` or `tests/explore/` changed its seed, limits, timing or workload. No test needed a restoration. Of the
tests of reports, specifications, advisors and the campaign scheduler, mainly the removed lines were read.

| Changed test | Assessment |
|---|---|
| The digest constant in `state/test_machine.py` changed without a new snapshot format. | The test's requests now have a 32-byte `previous_digest`. With that builder, 66a7e1c computes the new constant too. |
| The export's peak in `state/test_table.py` rose from 2.5 to 3.2 times the state. | As strict: the requests, one more state, are now allocated inside the measurement. It is 3.09. The deleted test of flat memory tested an overlay that no longer exists. |
| `test_rotating_timeouts_are_harm_without_the_rules_that_bound_them` has fewer nodes and half the duration. | The earlier form still passes, in 94 s. |
| `defects/test_budget.py` and `test_debt_survives_a_restart_unless_the_disk_is_lost` disable two new limits. | The limits would prevent the debt that the tests need. The assertions are unchanged. |
| The timeout's cap follows four failed views instead of three; `guard/test_queueing.py` is deleted. | The rules changed. The new tests are exact, and the `budget` checker has two more planted defects. |
| A hidden stall that no replicate pair repeats is `inconclusive` instead of `harmed`. | The verdict's rule changed. A stall that the pairs repeat is still `harmed`. These tests also have a shorter, lighter load. |
| `test_refused_resumption_names_the_changed_file` is deleted. | A new or missing file no longer prevents a resumption. `campaign/test_advisors.py` requires the name of an edited one. |
| A killed fork server costs no retry instead of one. | Still exact, and it still requires both results and no remaining process. |
| The test of an oversized digest in an acknowledgement is deleted. | Paths are now one byte string, whose length `client/test_proofs.py` varies. |
| The test of spans moved to `state/test_content.py`. | It has one more case, and runs with both hash schemes. |

### Plug-ins and the sandbox

A rule, a baseline and a checker that were written from `docs/extending.md` alone worked at the first attempt. A second user, without consent,
then opened those results and a cluster, also with `plugins.sources` removed and the file beside it. `report`, `check`, `trace`, `compare`,
`explain`, `replay`, `cluster status` and `cluster up` ran no plug-in. `explain` found nothing to explain there, so it started no run.

The Landlock-only sandbox was compared with its documentation by reading. d4d2e7e has these corrections.

| Finding | Correction |
|---|---|
| `gact run DIR/experiment.toml` ran the file beside that edited specification, and stored the consent, although the manual said that a run is refused. | gact cannot tell that file from the user's own. The manual now says so; the behavior remains. |
| `cluster up` without consent started the advisor, and failed once per node. | It is refused first, with status 2. |
| Without namespaces, files in a directory that cannot be listed did not count toward `max_scratch_bytes`. Not reproduced. | Such a directory counts as full. |

## The audit of 0.2.0

A fourth auditor, a model that wrote none of the product, listed the promises again from the design and the manual. It added upgrades from
99cec7e, procedures beside Byzantine nodes, a cluster that is large enough for the restart poll, a check of debts, three sandbox probes, and a
search of the disks after a real power loss. **It found no wrong answer and no lost write.** Three scenarios missed a deadline on saturated
cores; see [Runs that failed](#runs-that-failed).

At ca1fdd8 with seed 24, 43 of 44 scenarios passed, on 12 to 16 saturated cores. Clients made 92.9 million calls and got 65.7 million answers.
The run was interrupted once to correct the audit's scheduling, and no scenario that had ended in it was repeated. This repeats all of it:

```sh
python -m tests.audit run --output DIR --seed 24 --workers 12 --previous-python PYTHON_OF_99cec7e --previous-python PYTHON_OF_66a7e1c
```

| Promise | How it was checked | Found | Not covered |
|---|---|---|---|
| `agreement`, also with the guard off | 75,314 comparisons of log rows | Nothing | More than 49 nodes |
| `validity`, linearizable calls, `may_commit` | 24.2 million read values; 78.6 million calls; session order of 23.5 million gets; the command count | Nothing | Byzantine clients |
| `durability` | Final reads of 1,546,941 keys; 931,047 values found on 2f+1 disks; the real power loss below | Nothing | |
| `envelope` | 92,200 hints recomputed | Nothing | The built-in forbid rules |
| `trace` | Indexes of 102,529 evaluations; parameters of 91,968; 22,611 hints against the advisor's log, also padded ones in floods | Nothing | The traces of replaced hosts |
| `fallback` | 91,968 evaluations, with up to 3,281 switches | Nothing | The alarms |
| `progress`, also under overload and on thin, distant links | 181 recoveries, at most 43.3 s until all nodes committed; an answer per session | One missed deadline, in `restart-poll` | Links below 10 Mbit/s |
| `budget` | The timeout's extension in 85,476 rounds. No use was in force in a traced debt, which each of the five had in 2,010 to 58,860 evaluations. | Nothing | The size of the other four uses' charges, for which only the product's checker ran, in two runs |
| `replay`; the verdict's counts | Two live runs, each also with one inverted byte | Nothing | Harm |
| The sandbox | 63 attempts to read, write or list files, to see or signal a process, to connect, or to read a variable | Nothing | The limits on resources; hosts without user namespaces |
| A restored data directory is detected. | Rollbacks beside f equivocating nodes | Nothing | A restored signing record of a correct node |
| A rolling wipe and a replaced host are safe if each `up` exits with 0. | All client checks, also beside f equivocating nodes without a guard, and beside `corrupt-sync` | Nothing | A false `--first-start` |
| `recover` loses nothing with a quorum of disks, and can be repeated. | Also with f of that quorum stale and Byzantine, and after a SIGKILL of `recover` | Nothing | Forged disks |
| Clusters of 99cec7e and 66a7e1c restart with their data. | Eight upgrades under load. 3,005 log rows and 3,237 trace rows equal what the earlier release printed. | Nothing | |
| An accepted put can commit, and a session's new owner repeats nothing. | Values of 6 kB and 600 kB; an owner killed every second | Nothing | Two owners at once |

### Real power loss

At 3c11862, seven 4-core virtual machines ran the nodes, and an eighth the clients. Up to 91d765b, no later commit changes the protocol or storage.
A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes. Two machines lost power for 15 s,
and then all seven three times, the last two 16 s apart and with disks limited to 1,000 operations per second. Before each restart of all,
`scan` searched the disks. A rehearsal at 1fda001 passed too.

| Cluster | Calls | Values on 2f+1 disks | Keys read at the end | Longest wait | Result |
|---|---|---|---|---|---|
| 7 nodes, so two machines are f; 20,000 commands/s | 3,069,339 | 54,638 | 52,217 | 13.9 s | Every check passed. |
| 49 nodes, f = 16; 8,000 commands/s | 1,311,023 | 22,274 | 32,519 | 13.8 s | Every check passed. |
| Control: 7 nodes without `fdatasync` | 159,161 | 3,066 | 0 | | It halted with lost disks, but no value was missing. |
| 7 nodes without direct I/O; two losses of all | 850,508 | 7,587 | 24,497 | 13.2 s | Every check passed. |
| Control: 7 nodes without either | | 0 of 424 | | | The check fails, as it must. |

The first control corrected a wrong assumption. The log uses direct I/O, and such writes survive on these machines even without a sync, so the
first two rows, like the earlier real power loss, say little about `fdatasync`. The last two rows test it. No run tests a drive's volatile cache.

### Runs that failed

The whole audit has not been repeated since 91d765b changed the baseline, and `restart-poll` has not been repeated on idle cores.

A first run, at 3c11862 with the same seed, had nine workers on about six cores, which simulations shared. It was stopped after ten scenarios, of which
two had failed. In all three failures every other check passed. No limit, load or seed was changed.

| Run | Scenario | Symptom | Cause and evidence |
|---|---|---|---|
| First | `large-values` | The first commit after 46.4 s, against 42 s | A node that the quorum needed took 24 s to start, and the commit came 11 s later. Repeated from that disk, the start used 1.3 s of CPU time and waited 15.7 s in the run queue. It passed in the second run. |
| First | `equivocate-and-disks-unguarded` | The session with the 3 s timeout had no answer for 127 s. | Its calls timed out, but it was served: other sessions read 3,843 of its puts of that time. It passed in the second run. |
| Second | `restart-poll` | The same, for 136 s | Others read 3,062 of its puts, and their own latency was at least 3.5 s. The cores had no idle time, and the 34 nodes committed 107 blocks in 270 s. Their wait for a CPU was inferred, not measured. With seed 22 on less loaded cores, the longest wait was 16.6 s. |

Linux's autogroups give each session one CPU weight, and the audit's clients, commands and foreground nodes all shared one. They now have their
own. A cluster's nodes still share theirs, so on saturated cores the largest cluster is the slowest.

### Can the new checks fail?

Each has a unit test in which it fails. A `recover` that reads only the f stale Byzantine disks failed linearizability (27,185 overwritten
values), session order, agreement and the final read (1,837 keys).

### Changed tests and node changes

These are from a43a6ce to 91d765b. The changes in `tests/consensus/`, `defects/`, `explore/`, `faults/` and `verification/` are renames or additions.

| Change | Assessment |
|---|---|
| 1c1490b changed the seed of a test in `gym/test_environment.py` from 5 to 1. | Reseeded to pass: with seed 5 the policy's latency was 938 ms and the control's 934 ms. The policy gains in only 6 of the seeds 1 to 10. b1879ab restores the seed, and requires a mean gain over those ten, which is 152 ms. |
| 2f4fcf1: abstention counts from the poll's highest view. | Safe. A vote in view w needs a certificate of a quorum, which shares a correct node with the poll's quorum, so the highest answer is at least w - 1. But the poll's tests passed with the lowest view instead; 96c5539 adds one that fails. |
| 1c1490b: a late header does not postpone the next round. | No voting rule reads the time. A round still starts at most one interval after its entry, so the progress deadline holds. |
| 47f76a5: a hint's grace period; the boundaries in `guard/test_measurements.py` and `calls/test_calls.py` | The rule changed, and the tests are exact for the new one. A hint that arrives in the last quarter of a round covers two evaluations, which can delay a fallback by one round. The audit's model follows the manual. |
| 0c72057: `sim_against_live_faults.py` compares means of eight runs. | Stricter. With 20% lognormal noise, a bias of 1.3 passes with probability 0.35 instead of 0.58, and one of 1.5 with 0.04 instead of 0.36. It was looser in one case: one recovery that never ended agreed with eight. e5c8c63 compares those counts; no recorded case had that. |
| 8d93bcf: `verdict/test_replicates.py` | Weaker, by design: one extreme run whose advice kept its budget is `inconclusive` instead of `harmed`. It is never `unharmed`. |
| 91d765b: the baseline counts at most three failed views. | Stricter. `guard/test_baseline.py` had expected the defect, and the new case of `faults/test_byzantine_latency.py` fails without the fix. Each failed view still adds a step. |
| The killed workers of `campaign/test_runner.py`; the killed parent in `hosting/test_host.py` | As strict. Each kill now hits a running job or a real advisor. |
| `advisors/test_external.py` scripts the clock of a measured latency. | The same assertion, without the real clock. |
| `guard/contracts.py`, `guard/test_steps.py` | `rule-error` is now one of the rules instead of the only one, because the trace names the rule too. The deleted test patched a function that no longer exists. |

## Tests changed since 0.2.0

A model that wrote none of the changes read every hunk that removes a test's line since c901cd1, and ran 33 cases of the earlier tests on the
new code. 23 failed: one for a changed count of executions, and the others for a corrected rule or a changed design. The restored assertions
were not checked with mutants.

| Weaker test | What it had lost, and what it requires now |
|---|---|
| `test_estimate_has_the_spill_files` | Read results no longer spill, so its case with gets compared 0 with 0. A new case spills over 100 MB with 30% gets. |
| `test_tables_have_each_harm` | An empty table passed if no harm had `is_confirmed`. The table must have the metrics of the confirmed differences. |
| `test_plugin_metric_below_one` | Built-in metrics could decide the verdict. The plug-in's is again the only harm, at an exact threshold. The earlier 0.042 is no harm by the documented formula. |
| `test_caches_results_hard_links` | Results count in a complete snapshot by design. For an incomplete one, a new result directory is tested again. |
| `test_guard_off_rejects_only` | It ignored `excess_count`, which must be 0. A new test requires that the last hint is applied. |
| `test_difference_that_no_pair_repeats` | Its stall is an outlier by 0.2.0's manual, so it got a stalled control. A new test clears a raised latency with two pairs without a fault. |
| `early_crash` | Its guard became `full`. The earlier experiment is back, with both harms and full pairs. |
| `test_slow_node_gets_all_its_hints` | Its deadline rose to 15 s. It also runs with the default, where `late` is the only allowed rule. |
| `test_single_hint_is_no_streak` | The paused node rejected the hint, so it could have no streak. In a second case all 16 nodes accept it. |
| `test_restored_data_directory` | Any file above 20 bytes counted as a rebuilt record. It must decode, with a later round than the backup's. The records are damaged in turn, because three lost disks of four now halt the cluster. |
| `test_every_line_is_counted` | 5,000 lines were counted only in total, and in at most three answers. Each node must have every line of exactly three answers. |
| `test_old_read_results` | It compared no digest and did not end its run. The digest must equal that of `memoize = false`, and `validity` must pass. |
| `test_older_and_restored_states` | Snapshots were compared only where a proof existed. All are compared, and a restored state may prove no earlier result. |
| `test_padded_hints` | A hint with peers, which now stays whole, had no size bound. It must be in compact form. |
| `test_incomplete_frames` | The session was dropped. It is back, and must keep its connection: sessions have their own, separately tested bounds. Together the bounds are 12 largest frames and f MiB, instead of 4. |
| `test_concurrent_owner`, `test_new_owner`, `test_get_is_repeated`, `test_only_a_single_command` | They ignored all gets, or the first command. They compare the whole log, with each owner's initial get. |
| `test_table_shows_the_count` | It read only a stored result. A new test requires a line for each of a flood's 1,000 hints. |
| `test_nodes_that_restart_together` | **Still weaker under gets**, because the simulator does more work since 6e930aa: 214 executions of 138 heights instead of 151, and up to 4 of one height instead of 3. Without gets nothing changed. At most 64 heights may now be repeated. |

| As strict | Reason |
|---|---|
| `test_wait_is_between_zero_and_three_rounds` | The cap rose to 15 rounds, and is tested exactly. |
| `test_pair_whose_advisor_failed` | Its earlier input is now `inconclusive` even without the failure. The new one would be cleared. |
| `verdict/test_confirmation.py` | The outlier's boundary is now the documented factor of 2, and is tested on both sides. |
| `test_uneven_rounds`, `test_tc_may_overtake` | An evaluation without a hint is now a miss. Each outcome, and the boundary of 100 ms, is still exact. |
| `test_pause_of_the_node`, `nominate_after` | The same expected values. The hint arrives later, because it would expire, which has its own test. |
| `streak-from-a-single-hint` | The earlier defect has no effect on one hint. Two cases replace it, and the checker detects both. |
| `test_overlapped_runs_equal` | The same digests. It counts every fork instead of one sample of processes. |
| `test_rolled_back_node`, `test_observation_tells` | Still exact. A node that finds its own vote polls again; a lost proposal alone no longer fails a view. |
| 4e1ec3d | A debt that is lost with an empty disk now fails. The peer defect is matched by the message of the check of sources, and another case keeps the earlier message. |
| `WITHDRAWN` in `audit/history.py` | The error is accepted only after `cluster_id` has changed, and a withdrawn put must have no effect. |
| `audit/trace_checks.py` | Stricter on late hints and misses. The streak counts from an evaluation's last accepted hint instead of its highest, as 0.2.0's guard already did. |
| `conftest.py`, `digests.json` | No failure becomes a skip any more. The same four runs have exact digests; their 11 updates were not reviewed singly. |

`compatibility/opening.py` required an export of a result without an advisor, which has no calls. It now requires exit status 2, the reason and no file.

### The margin of the stretched timeouts

The last case of `test_stretched_timeouts_cost_little_more_than_under_a_fixed_timeout` is deterministic, but its true ratio is about its limit
of 1.5. Its seed has eight faulty leaders in a row. Each failed view adds a step to the timeout, which the next leader uses up, so the longest
commit gap is 9.3 s instead of 5.3 s. The time from 360 s to 480 s causes 3,410 ms of the 3,517 ms between the means, and the adaptive run's
latencies there are the same in both versions. The ratio moves with small differences elsewhere:

| `load.rate_per_s` | 19,800 | 19,900 | 20,000 (the test) | 20,100 | 20,200 |
|---|---|---|---|---|---|
| c901cd1 | 1.488 | 1.501 | 1.49995 | 1.505 | 1.488 |
| Now | 1.501 | 1.472 | 1.474 | 1.453 | 1.477 |

Replicates 1 to 5 give 1.09 to 1.17 in both versions. So it is no regression, but any change of timing can fail the case. The test is unchanged.
A margin needs a change of the baseline, such as the untried one in `timeout-schedule.md`: no step for a stretched view.
