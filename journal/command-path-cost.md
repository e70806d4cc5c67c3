# The commands' share of a simulated round

## Problem

The load, the clients, the mempool, execution, the advisor's calls and the checks took about 17 of the 33 ms of a round of the learned
night, and [local changes](wan-round-cost.md) had gained 3 to 12%. Counting the messages showed that most steps were not needed at all.

## Method

Figures are the CPU seconds of a simulation of 200 s, without its checks, for seeds 4201 to 4203. The versions of a row ran at the same
time on one core of a 32-core AMD EPYC VM at a load average of 25 to 60, so only figures within a row are comparable. *Learned* has
the learned night's load and network, 450 nodes and its 1M-parameter model. `bursts` has 150 nodes and `steady` 450, with `good`.

## Each change by itself

| Change | Run | Before | After | Gain |
|---|---|---|---|---|
| [Fewer replies](uploads-ahead.md#fewer-replies) | Learned | 25.7, 28.1, 25.9 | 22.4, 25.3, 24.1 | 7 to 13% |
| | `bursts` | 13.9, 13.7, 14.7 | 12.7, 13.4, 13.5 | 2 to 8% |
| A kernel parses per-node arrays | Learned | 18.7, 20.5, 19.4 | 18.2, 20.2, 18.8 | 1 to 3% |
| A block's results are bounded by its gets | Learned | 18.2, 20.2, 18.8 | 17.9, 20.0, 19.1 | within the noise |
| Longer chunks, and busy sessions send more unasked | Learned | 17.9, 20.0, 19.1 | 16.4, 18.8, 17.2 | 6 to 10% |
| [Submits in batches](submission-batches.md) | Learned | 16.4, 18.8, 17.2 | 14.6, 17.2, 15.6 | 8 to 11% |
| | `bursts` | 10.7, 11.2, 11.9 | 9.8, 10.5, 11.0 | 7 to 8% |
| The last four together | `steady` | 5.17, 5.72, 5.46 | 5.01, 5.60, 5.37 | 2 to 3% |

The row of `steady`, and its later figures here, include a longer wait on a LAN that was [withdrawn](submission-batches.md#result).
The two changes of one row were not timed apart. By the profile, each saves 0.5 to 1 ms a round.

- **Chunks.** A chunk of the workload was limited to 512 KiB with its values, although those are in a shared pool. At 512 B that made
  eight chunks a round, in the run and again in its check.
- **Unasked bytes.** Each session had an equal part, so the two busiest went through offers and grants in every view. A part now
  follows the session's share of the last block, up to twice the equal one. Grants fell from 3.7 to 1.5 a round, with the start. All
  sessions together can thus send up to twice as much unasked, if those that were idle suddenly have a backlog.
- **The bound of the results** looked up every key of a block above 19,000 commands, which only a backlog causes: 1 ms a round in the
  first 100 s.
- **Small models are not batched.** With eight runs at once, the 1M model took 3.9 ms of its replica per call at a padded size of 16,
  and 1.6 ms at 1. A campaign's default is now 1 if the trial's fastest lone call takes under 4 ms. It took 1.1 and 1.5 ms for that
  model, at 150 and 1,000 nodes, and 11 ms for the 50M one. A model near 4 ms can get either size; the specification stores it.

Read results are now copied once instead of twice, and a kernel measures a node's held uploads. Neither gain is above the noise.

## What is left

Milliseconds per round, from sampled profiles. *Learned* is a control here.

| Part | Learned, first 100 s, before | Learned, 500 s, after | `steady`, after | Limit of *Learned* |
|---|---|---|---|---|
| Submits at the nodes, without the simulator's framework | 4.3 | 1.0 | 0.2 | 0.2 |
| Replies, at the nodes and the sessions | 4.1 | 1.6 | 0.5 | 0.4 |
| The load | 1.6 | 0.9 | 0.6 | 0.4 |
| Execution and snapshots | 2.9 | 1.4 | 0.5 | 1.0 |
| Building and pruning | 1.4 | 0.4 | 0.3 | 0.1 |
| Checks | 2.0 | 1.0 | 1.3 | 0.6 |

The first column has more of the start's backlog and of one-time costs, so it overstates the gain. An advisor adds 0.8 ms if it is built
in. A model adds about 3 ms in a run of 1,000 nodes, and as much in its server and replica.

Snapshots are at their limit: 2 MB a round are copied in 0.33 ms, and BLAKE3 hashes them in 0.48. The rest is Python that runs one to
five times a round on cold caches, where no function has over 0.1 ms of its own. A LAN round therefore gained almost nothing.

## Whole runs

CPU seconds of 30 minutes without faults or forks, with all checks, at `b7a0fd84`, which also has the guard's and the pieces' changes.
They are single runs with seed 4301 at a load average of about 45.

| Learned | 450 nodes | 1,000 nodes | Budget |
|---|---|---|---|
| Control | 62 | 83 | 70 |
| Advised | 86 | 120 | 130 |
| Its model and server, unbatched | 14 | 18 | 40 |

Against `3562ee88`, in three pairs on one core, `steady` at 450 nodes takes 1.06 to 1.08 times as long, and `bursts` at 750 nodes 1.5 to
1.75 times. **The goal of 0.3 is missed.**

## Not built

| Idea | Why not |
|---|---|
| A home node for each client | It would delete the offers and grants, which are now about 2% of a round, and add a hop to each request. Whether it is the better product is open. |
| Snapshots that refer to the pool of values | It saves about 0.4 ms, and the table would have to know which memory is permanent. |
| A modelled hash of snapshot chunks | It saves 0.4 ms, and the storage code, which the simulator runs, would need a second hash. |
| Uploads ahead wait for a whole round | It saves about 0.35 ms, and the next leader's guard would see less of its backlog. |
| Less work in a fork's check | It was suspected, and is 1% of an experiment. Disabling the garbage collector in the checks gained nothing either. |

## Disk

An advised run of the learned night's `leader-failures` at 450 nodes keeps 40 MB: 15 of trace, 12 of answers and 12 of forks. Its
control keeps 12. That suggests 17 GB for the night without replicates. Each run also has about 90 MB of checkpoints until its verdicts.
