# Measuring the wait of commands

**Problem.** The guard inferred queueing from block sizes: held commands make later blocks larger. A load
that falls during the advised views makes them smaller again. Ten of 150 leaders that hold each command
for 700 ms, under a load that triples for half of every 6.4 s, cost 1.6 times the control's mean latency,
and `budget` passed. The docs stated a worst cost of 1.08.

**Choice.** Requests carry a signed stamp in rounds. A block gives, per group of sessions, how many of its
commands the one, two and three rounds before it had left out. Each such wait belongs to that round's leader.
The same case now costs 1.037, with 14 advised views of 375.

## Options that were rejected before they were built

| Option | Why not |
|---|---|
| One mean wait per session and block | It was briefly in the block. A baseline leader's first block mixes held commands with its own. Either they raise the baseline's mean, or that block is left out, and then the advised leaders pay for four handovers in three views. |
| The last round that the client saw, with no extrapolation | An idle session's stamps go stale, and with a period of 16 rounds the idle phase can coincide with the baseline views. Leaving such stamps out lets a leader withhold acknowledgements and hold exactly those requests. |
| One mean over all sessions | One client with stale stamps in baseline views raises the mean for everyone. |
| A median over the sessions, with no memory | It misses a leader that holds a minority of the sessions. |
| The comparison in the block's header, or in the executed state | It would be computed once, but a constant of the guard would decide whether stored blocks are valid. |
| Long-lived means in `ControlState` | A restarted node would stay in a class of its own, and cost the simulator a step in each round. They are registers, updated once per view. |
| Weighting by the recent load | A leader that holds only in bursts would pay for their share of the time, not of the commands. |
| Excusing every full block, or the whole view around one | Any leader can claim that a block is full, or make one full by holding commands first. |

## What the measurement replaced

A client learns of a round from an acknowledgement, so a stamp also includes the way from the leader to a quorum and to the
client. Three inferences became unnecessary: the declared distance of each leader, the delay from a header to its payload,
and counting the first half interval of a slow round twice. The payload's delay was also the only input that would have
cost a byte per node and round in the trace. One seed, 150 nodes, 600 s, 1,000 to 2,000 commands/s:

| Case | Ratio | Advised views |
|---|---|---|
| f leaders hold commands for 500 ms | 1.042 | 29 |
| Leaders in a remote region | 1.008 | 88 |
| Leaders behind a delay of 60 ms | 1.057 | 88 |
| `good` in `fifth-crashed`; `silent-nodes` | 0.707; 0.601 | 268; 251 |
| `good` in `region-outages`; `bursts` (20,000 commands/s) | 0.906; 0.944 | 269; 271 |

The budget withheld nothing from `good` in these four. In `byzantine-leaders` (900 s, seeds 1 and 2) it has 0.973 and 0.877,
against 0.993 and 0.972 with the inference.

## What failed

- At 0.6 commands/s, correct leaders were charged in a fifth of the evaluations. The carried excess was one command's wait, so
  chance decided. Each group now carries at least eight.
- The first version ran five times slower at 1,000 nodes. With no advised round, it divided the constant 0 by a local integer,
  which made the step specific to each node.
- With 100 ms rounds on `wan`, `good` had 646 ms instead of 601 ms, and 260 advised views instead of 444. Central leaders have faster rounds, so
  a command waits for more of them although its latency falls. The allowance now grows with the ratio of the mean round times: 601 ms
  and 446 views. The times are the intervals between evaluations, not the paced rounds, in which a late header would lengthen one
  round and shorten none.

## The checker

It repeats the comparison for each node in its own kernel, from the traced counts, and verifies those counts against the log and
the clients' stamps. One ledger for the whole run would be cheaper. But a node that restarts or skips blocks has other means, so
that check would need a tolerance, and could then fail a correct guard.

## The trace

The new inputs are fields of the shared `Observation`. A balance is recorded only at a start and after a charge. A QC's signers
would add 125 incompressible bytes a round at 1,000 nodes, so the trace has only the nominees that were skipped for their absence.
Over 200 s with `good`, the archive grew by 2.2% at 1,000 nodes on `lan`, and by 4.3% at 150 nodes on `wan`.

## What remains unmeasured

Waits before a failed view are left out, because a block does not tell how many of the rounds before its parent were certified.

## The bound

`benchmarks/held_commands.py` ran nine loads with 20 fresh seeds each, for 600 s. f nodes held every command for 100 to 700 ms, and the
advisor nominated them always, or only in the high or the low half of the period. The trace was the first 200 values of
`realAWSCloudwatch/elb_request_count_8c0756.csv` in the Numenta Anomaly Benchmark, at 3 s each. The mean ratio of a load was 1.029 to
1.034, and the highest of the 180 pairs 1.052.

`good` was never withheld a nominee under these loads. But its batch limit followed each trough, so bursts filled its blocks, and the
batch budget withheld that limit in up to 27% of one node's evaluations. That charge was right, so the advisor now remembers the peak.

After that change and the allowance for faster rounds, 15 further seeds gave means of 1.030 to 1.034 and a highest ratio of 1.054,
and no budget withheld anything from `good`. Before the allowance, `good` had 0.665 (0.625 to 0.745) in `fifth-crashed` and 0.697
(0.653 to 0.753) in `silent-nodes`, over 20 fresh seeds at full size.

Other ways to delay commands, at 60 nodes, 600 s and two seeds. The earlier figures are from `cost-budgets.md`.

| Advised leaders | Inferred | Measured |
|---|---|---|
| Behind a latency fault of 15, 30, 60 or 100 ms | 1.054, 1.076, 1.043, 1.054 | 1.048, 1.058, 1.047, 1.039 |
| Hold every command for 50, 100 or 250 ms | not run, 1.079, 1.078 | 1.040, 1.045, 1.035 |
| Delay each block by 50, 100, 200, 350 or 380 ms | | 1.046, 1.040, 1.036, 1.028, 1.027 |
| Uplinks of 50 or 150 Mbit/s | | 1.044, 1.038 |
| 100 ms per fsync | 1.045 | 1.000: they sign no QC, so none is nominated |
| Hold for 100 or 700 ms on `wan`; for 100 ms with 100 ms rounds | | 1.027, 1.027; 1.029 |
| Hold 32 of 64 sessions for 400 ms; drop every command | | 1.037; 1.017 |

## The rules at bfa1273

Each request carries a signed stamp of the round in which its client made it. A command *waits* in
each later round whose block leaves it out, up to three. That wait belongs to the round's leader,
whichever leader commits the command. It also shows a leader's distance and a slow link or disk,
because a client learns of a round from its acknowledgements.

Once per view, the guard compares each session's waits under advised leaders with that session's mean
under baseline leaders, plus 4% of a round. If advised leaders have faster rounds, a command may wait
for as many more as keep its latency equal. One round more for all commands of a view costs one round's
time, weighted by the view's load over the mean load of the last 256 views. Four such rounds are
carried uncharged, so that views above and below the mean cancel out.

| Input | Treatment |
|---|---|
| A false stamp | It can waive only its own session's charge. Stale stamps can spend the budget, which withholds nominees. Above 16 sessions, those with equal ids modulo 16 are compared together. |
| No stamp, from a client that has seen no round for 16 rounds | The request is left out. |
| A resent request | It keeps its stamp. |
| A failed view | Its rounds, and the waits before them, are left out. |
| A full block | Its round is left out. An advised leader's block must also be within one request of the baseline batch limit, or fill half of the window. |
