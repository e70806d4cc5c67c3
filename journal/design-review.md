# Design review

There were two reviews. The second is the last section, and supersedes the first where they differ.

The packages were written in parallel, so the likely defects were logic written twice and wrong
assumptions between packages. The review read all of `src/` at commit 86747ce.

## Bugs

Each has a regression test.

| Input | Before | Now |
|---|---|---|
| An unscheduled outage, such as a lost host, in the advised run only | Liveness `harmed` | `inconclusive` |
| The same in the control only, which raises every threshold | `unharmed` | `inconclusive` |
| A node stops committing under advice only, and the run ends before its deadline | `unharmed`, with a warning | `inconclusive` |
| An fsync of 3 s, and a shadow hint of 3,002 ms | `trace` failed on correct code | `pass` |
| A control with other hardware, another baseline policy or another runtime | Compared | Refused |
| `gact explore --harm`, and a promise that fails in the control only | No finding | A finding |
| A damaged `validity-cache.json` | No verdict | Recomputed |

The first two arose between packages: the launcher reported a lost host as a fault record and a
warning, and the verdict assumed that both runs had the same faults. The fix has a cost. If advice
makes a node process exit, the evidence does not show the cause, so any harm is `inconclusive` too.
The warning names the exit.

The fourth was in the one checker branch without a test: a late timer that matches a hint which is
not in force. The match was within 2 ms. A simulated timer is exact, so it is now within 2 µs, and
nodes with slow disks are exempt. At a segment's start, the branch also read the hints of another
node's evaluation. A planted defect now covers it, with and without clock drift.

A fault that starts after the load has ended now gives a warning.

## Structure

| Finding | Change |
|---|---|
| Files with two jobs | New: `checks/{scan,checked_run,findings,hint_ages,verdict_warnings}`, `consensus/sync_answers`, `spec/comparisons`, `cli/verdict_output` |
| Rules on which sim and live must agree, written in both | One definition each of the stop time, the caught-up condition, the regions of addresses and the egress limit |
| Four names for an int64 array | `gact.arrays` |
| Repeated unit conversions, core counts, free-space queries and log tails | `gact.units`, `gact.system` |
| Other second definitions | Merged: the union of sending effects, the session quota, the directory sync, the advisor host's clock, the list of dimensions, the threshold for rarely applied advice |
| Dead code | Deleted `FrameReader.is_at_end` and `RoundEntry.reported_round` |
| Code that only tests used | Deleted `Policy.digest` (the manifest computes its own) and `RunOutcomes.answered_us`; their assertions now use the manifest and the client evidence |
| The checkers' import contract allowed the certificate verifier, the block validator and the state table | Forbidden |
| Two known fault kinds had no end-to-end test | 2,000 timeouts with the real guard; a live cluster with stopped advisor and metrics processes |

A detector of repeated lines reported 34 pairs, and none was worth merging: the real duplicates were
a few lines under different names. vulture found two of the four unused items. A list of the fields
that no code reads found the third, and reading found the fourth. No test lacks an assertion.

## Unchanged behavior

On 130 simulated experiments (120 random schedules and 10 shortened night scenarios), the trace
digests and complete verdicts were equal before and after the restructuring. The bug fixes changed
no digest and no status there.

At n = 1,000 for 60 s, three alternating runs on a loaded machine, in CPU seconds:

| | Before | After |
|---|---|---|
| Simulation | 9.9, 10.2, 9.8 | 11.1, 9.9, 11.7 |
| Checks, best of five | 0.69, 0.76, 0.54 | 0.71, 0.53, 0.63 |

That was too noisy to rule out a slowdown. The simulator's function calls in 30 s are repeatable:
10,174,299 before and 10,176,233 after.

## Left as it is

- `checks` repeats the guard's operators, hint parser and rules, so that one defect cannot be in both.
- The log, the trace, the transport and the advisor link each have a frame format. Only the last two
  are alike; they share the handshake and the MAC, and the link has no `Packet`.
- Several modules cache results in the `__dict__` of a shared run, record or checkpoint. That is the
  simulator's hot path.
- Only tests read `TcpTransport.connection_count`, `rejected_connection_count` and
  `Outcome.is_success`. Without them those tests would read private state.
- `runtime.live`, `runtime.replay` and `runtime.cluster` import each other's modules.
- `gact run` does not sync a simulated trace before its manifest; a campaign does. After a power loss
  the trace is reported as damaged, and the run has to be repeated.

## Second review, at bfa1273

The source had grown from 49,000 to 61,000 lines since 66a7e1c. A reviewer that had not written it read `campaign`, `cli`,
`experiment`, `explore`, `pinning`, `storage`, `advisors/hosting`, most of `report` and `transport`, and all of `runtime` but the
simulator. It searched the rest with tools (vulture, a detector of repeated lines, and scripts over the syntax tree), and did
not read it: `consensus`, `guard`, `checks`, `verdict`, `search`, `spec`, `state`, `trace`, the simulator and most of `client`.
The pinned digests did not change.

### Bugs

| Input | Before | Now |
|---|---|---|
| A container with a quota of 2 cores on a large host | Only a campaign respected it. `explore`, `export`, the report, a live replay and the kernel compiler started a process per core of the host. | `count_available_cores` reads the quota. |
| `gact status` at the moment at which a campaign starts | Its probe of the lock made the campaign exit with "another gact process is writing there". | The writer waits for a probe. |
| `examples/studies/tabulate.py` and a benchmark | They imported names that no longer existed. | Fixed. A test resolves every script's imports. |
| `benchmarks/congestion_ablation.py` | It patched functions that no longer existed. | Deleted; its results name their commit. |
| Python 3.14 on aarch64, and 3.15 | Installing needed Rust. | See [signature-scheme.md](signature-scheme.md). |

The first two have regression tests.

### Structure

| Finding | Change |
|---|---|
| The advisor host had its own supervision: a watchdog shell and a line protocol | It is a job of the fork server. See [worker-processes.md](worker-processes.md). |
| The sender's link was written in the kernel and in live shaping | `transport/link_time.py` has its rules: the bulk class, the queue bound and the priority. Each runtime keeps its own queue of messages, and its own loop of five lines that draws retransmissions. |
| The busy-advisor rule was written twice | It was already one class, `CallQueue`. |
| Kernels wrote an observation's JSON by hand | msgspec writes the same bytes. This has a cost, below. |
| `Effect`, `Outcome` and `Comparison` were defined several times, as were ten other names | `PooledEffect`, `CounterfactualValues`, `ExperimentOutcome`, `RecordedOutcome`, `ResultComparison` and so on |
| `Milestone`, `planted`, `send_reminder`, `screen_share`, `date_hints` | `TraceEvent`, `injected`, `resend_view_change`, `check_single_share`, `find_observation_times` |
| `Send` and `Persist` were inside `consensus` | They are in `core`, so their contents have the type `Any`. `Commit`, `SaveCheckpoint` and `Resend` need other types, and stay. |
| `consensus/state.py` held "parts that have no module" | They are beside `ReplicaState`, whose fields they are. |
| `campaign` had 35 flat modules | `estimates`, `scheduling`, `backends` and `analysis` |
| Six modules wrote to the `__dict__` of frozen records | One typed class, `RecordCache`. `Request` derives its sizes in properties. |
| Functions took the whole specification and read one table | Five now take the table. Four small ones remain. The rest of the 166 read several tables, or pass it on. |
| `--workers` was defined five times | Once |

One observation at 1,000 nodes, the median of 65, in three alternating runs on a loaded machine:

| Encoder | ms |
|---|---|
| The kernels, 85 lines and their callers | 0.36, 0.31, 0.31 |
| msgspec, with a list per node for its peer delays | 1.34, 1.29, 1.21 |
| msgspec, with one shared empty tuple (chosen) | 0.86, 0.87, 0.94 |

The guess was 0.25 ms more; 1,000 new lists per call also triggered the cycle collector. The remaining 0.55 ms is 2.5 CPU-seconds in a
30-minute run of 1,000 nodes, and only an external advisor or the Gymnasium environment pays it. No node in that run had a peer delay.

### Tests

No test lacks an assertion, directly or in a helper, and none compares a value with itself. No test uses a fixed port or a fixed
path, and the unseeded random bytes are only contents that no assertion depends on. These depended on timing:

| Test | Dependence | Now |
|---|---|---|
| Two tests that kill a campaign's worker, runner and fork server | They polled for a worker that lives 0.3 s, and one needed the campaign to outlast an import. | An advisor holds the run until the test releases it. |
| A measured latency makes an answer late | A real answer had to arrive within a round. | The clock's readings are scripted. |
| A link reads a bounded number of frames | It slept 50 ms. | It asserts that the link has paused. |
| The Ray tests | They changed `HOME`, so each compiled the kernels again, and had its own registry of ports. | They keep the cache directory. |

The remaining sleeps are polls of a condition, the behavior of a deliberately slow advisor, or the duration of a fault.

All 71 live tests passed on two cores at 1f5e9b3, one at a time, in 29 minutes. For the first 17 minutes other work shared those cores.
The 17 that depend most on timing then passed three more times, two at once, on two shared cores.

### Left as it is

- The detector listed 76 pairs. One was a real duplicate, `--workers`. The others are import lists, equal shapes, or the checkers'
  deliberately independent operator table.
- vulture found no dead code. `iterate_decision_rows` and `iterate_commits` are used only by tests.
- `runtime/sim/spilling.py` uses `force_setattr` to replace a shared record's bytes with an equal value that is stored in a file.
  The alternative is an indirection at every access.
- Unrelated classes in different layers still share a name, such as `Table`, `Interval` and `Trial`.
- "Advisor host" and `finding.decision` break the rule that a host is a machine and a decision is the guard's.
