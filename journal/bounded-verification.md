# What the exhaustive search enumerates

## Problem
The real node has to be explored exhaustively in about 4 CPU-minutes of CI. One schedule with its recovery
check costs about 5 ms, so the budget is under 50,000 schedules.

## Options
- **Single messages as steps.** Not built. A fork needs two commits and a view change, which is dozens of
  events with several enabled at each, so a search within the budget could not fail.
- **Phases as steps** (chosen). A phase fixes a partition, parameters or restarts for a round or a view
  change. Depth 2 after a fault-free prefix reaches forks. Each schedule is re-executed from the start,
  so the search needs no copy or hash of a node's state.

The tests took 205 CPU-seconds for 35,184 schedules and seven planted defects. No search found a violation
in the shipped node.

## Wrong guesses
- Plain twins follow the protocol, so they never propose below the lock and cannot expose a missing lock
  check. One twin of `stale-leader` ignores other leaders' QCs.
- That twin was expected to expose "a timeout gives up one round only" too. It did not, in 5,488 schedules:
  the lock check refuses a proposal on genesis. The fork needs a twin that holds exactly the QC that the early
  timeouts report, and a second phase that isolates the node that committed. `withheld-timeouts` was then
  written for this defect, so finding it says little about unknown defects.
- With a vote before its sync, the first violation was of recovery, not agreement. The restart protocol
  prevents the second vote, but the cluster stalls after a power loss of all correct nodes.

## The rules at bfa1273

The search runs five instances of `Node`, each with the real store on a simulated disk. Three are
correct. The other two are *twins*: they share the Byzantine node's key and hold different commands,
so together they propose conflicting blocks and vote twice. Messages take 10 ms, a snapshot is taken
every third block, and other settings are the defaults.

A schedule has three parts:

1. **A root.** The Byzantine node leads view 1, 2 or 3, or none of them (position 0), and 0 to 3
   fault-free rounds pass.
2. **Up to *depth* phases**, in every order, from a model's alphabet. Most phases come in two
   durations: one round, or 3.6 s, which includes a view change and a commit after it.
3. **Recovery.** The network heals, the real baseline controller sets all parameters, and both twins
   stop, so that every correct vote is needed. A client submits a new run.

*Agreement* is checked after every event: correct nodes commit the same block with the same
execution digests at each height, and none holds a commit proof that conflicts with its log.
*Recovery* holds if every correct node commits the new run within the deadline of the `progress`
promise. Each prefix of a schedule is a schedule, so recovery is checked from the end of every phase.

If a correct node's disk is still lost at the end, the cluster is first recovered, without the
Byzantine disk. *Durability* holds if that keeps every block that any instance committed, unless it would have announced a possible loss.

| Model | Alphabet | Phases | Positions in CI |
|---|---|---|---|
| `partitions` | No partition, or any division of the five instances in two; crossing messages are lost | 32 | 0 to 3 |
| `delays` | The same, but crossing messages arrive when the partition ends | 32 | 2 |
| `stale-leader` | `partitions`, with a twin that ignores other leaders' QCs and proposes on genesis | 32 | 2 |
| `withheld-timeouts` | Two nodes time out early; a twin collects their timeouts 1 to 3 rounds later and proposes on the first block | 14 | 2 |
| `parameters` | Unguarded values: a zero timeout on one, two or all nodes; any nominee; split nominees; a negative batch limit with non-member ids and a 6 s timeout | 30 | 1, 2 |
| `signals` | Shortened timeouts that only signal, on the twins and two or three correct nodes, while the messages of at most one instance are delayed; one instance isolated for a view change. A twin proposes on the first block. | 29 | 2 |
| `restarts` | Power loss on any subset of the correct nodes; empty disks on the twins; one node isolated until it needs a snapshot | 19 | 1 |
| `operator` | A correct node's host is replaced while the twins forget their votes and at most one other node is isolated; one or two correct disks are wiped; one node is isolated; `cluster recover` | 19 | 1 |
| `mixed` | The union of `partitions`, `parameters` and `restarts` | 81 | none |

`tests/verification/` shows that the schedules in CI expose each of these:

| Defect | Model | Violates |
|---|---|---|
| A quorum of 2 | `partitions` | agreement |
| Two votes in a round | `partitions` | agreement |
| A commit on one QC | `partitions` | agreement |
| No lock check after a timeout certificate | `stale-leader` | agreement |
| A timeout that gives up one round only | `withheld-timeouts` | agreement |
| A timeout that is sent once | `partitions` | recovery |
| A vote before its sync | `restarts` | agreement or recovery |
| A replaced host that starts as intact | `operator` | agreement |
| A recovery that drops the last certified block | `operator` | durability |

**Modes.** The test visits every reachable state of `advance_mode` with every input, for the default
policy (19,357 states, 24 inputs) and for 81 small policies. An independent monitor checks that the
mode switches if and only if the `fallback` promise requires it.

**Contracts.** CrossHair confirms over all paths, for unbounded integers under the default policy at
n = 7, that:

- a hint is applied unchanged and inside the envelope, or rejected whole, whatever the bounds and
  the hint held from earlier rounds;
- applied leaders and peers are members (lists of two leaders and one peer);
- no new hint is applied in baseline mode, when a rule matches or raises, or when the mailbox overflows;
- the baseline's backoff exponent stays in range;
- no hint makes a node give up its vote before the baseline timeout;
- a budget gains at most 1% of the elapsed time and holds at most 2 s, and a restart forgives no debt;
- a timeout is extended by at most its balance, and a shorter timeout, a nominee, a smaller batch
  limit and peers each need a balance;
- no charge exceeds the timer.

One deliberately false contract must produce a counterexample. Other policies, longer lists, the JSON
decoder, operator rules and the computation of a hint's age are covered by fuzzing and unit tests only.

**Window.** CrossHair confirms that a round in time at most doubles the congestion window, that a slow
or failed round divides it by at most four, that one other leader alone cannot lower it while two can,
and that it stays between 2 KiB and `max_block_bytes`.

Other consensus systems have reported these kinds of fault. Each has a scenario under `tests/` that
also asserts that it reached its case. Run one with `pytest tests/FILE -k NAME`.

| Fault kind | File and test name |
|---|---|
| Quorum when n is not 3f+1 | `defects/test_checkers.py` `quorum_of_99` |
| Field not covered by a signature | `replication/test_certificates.py` `with_a_warm_cache` |
| Repeated vote | `replication/test_certificates.py` `repeated_votes` |
| Torn log tail | `storage/test_recovery.py` `tail_cut_at_every_byte`, `damage_to_any_synced_byte` |
| Progress marker saved apart from the state | `storage/test_recovery.py` `crash_between_every_two_writes` |
| Double vote after a power loss | `consensus/test_restart.py` `no_second_vote`; `storage/test_memory.py` `power_loss` |
| Backoff overflow | `faults/test_long_outage.py` `2000_timeouts`; `guard/test_baseline.py` `2000_failed_views` |
| Legal batch outlasts a legal timeout | `advisors/test_studies.py` `legal_batch` |
| Odd values pass a range check | `guard/test_hints.py` `odd_value` |
| Leader schedule lost at a restart | `consensus/test_leader_order.py` `crash_at_each_step` |
| Unbounded future state | `consensus/test_view_change.py` `million_future_rounds`; `guard/test_guard.py` `million_future_rounds` |
| One block delivered twice | `replication/test_sync.py` `applied_once` |
| Slow side consumer blocks consensus | `faults/test_side_consumers.py` `cost_no_round`; `advisors/test_host.py` `stops_reading`; `advisors/test_studies.py` `tail_latency` |

The live test of the last row counts rounds. `benchmarks/live_advisor_isolation.py` measures its latency.

Each schedule is a simulated experiment drawn from `--seed` and its index: 4 to 10 nodes, 8 to 16 s of light load on four
keys, up to nine faults, up to two Byzantine behaviors, a preset or random advisor, and one of the three guard levels.
One schedule in seven instead draws its network and load from the whole promised range:
10 Mbit/s to 10 Gbit/s, round trips of up to 3 s, commands of 16 B to 1 MiB, and up to 6 MiB of load, steady or in a burst.
One in a hundred also draws its node count from 4 to 1,000.

Crashes and partitions hit any number of nodes. At most f nodes are Byzantine, lose synced data or never restart. `--set` overrides a key
in every schedule. The result does not depend on `--workers`.

It tries these reductions on all cores, takes the first that keeps the finding, and repeats until none does:

- the advice alone, with no fault and no Byzantine node;
- a shorter duration, fewer nodes, the default network and hardware;
- no advisor; fewer faults, behaviors or phases of advice;
- fewer nodes or a shorter window in a fault, behavior or phase; fewer hint fields.

A preset advisor is expanded into its phases first. An external advisor is replaced by its recorded hints, whose field,
node and time masks are reduced; that file refers to `DIR` by a relative path.

The result is a local minimum, and shows the same promise or dimension, which need not have the same cause. Candidates
run in the simulator unless `--runtime live` is given. Each costs one run, and for a harm a control unless an earlier candidate had the same one, so the first steps on a
full-size experiment take minutes.

## The rules at a10a56b5

With `--harm`, `gact explore` also runs controls, and finds `harm:safety`, `harm:liveness` and `harm:recovery`. The last
line counts other schedules as inconclusive if their verdict is undecided. A failed advisor is the finding
`advisor-failure`, and gives exit status 3 unless there is a violation.

A quarter of the schedules draw any links and command size within the capacity condition. Two fifths of those also draw
an ingress limit, up to 64 sessions, and loads that mostly read. One schedule in 25 restarts all nodes in turn, or rolls
f nodes back with their signing records.
