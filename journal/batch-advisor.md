# One model for many runs

## The problem

Each run loaded its own copy of a model: 3 to 7 s and 0.5 GB for 50M parameters. A lone forward pass reads all weights for one
row, so it is bound by memory bandwidth. One thread, 50M float32 parameters, on a shared AMD EPYC host:

| Batch size | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Milliseconds per batch | 14 | 33 | 43 | 61 | 96 |
| Milliseconds per call | 14 | 8.2 | 5.4 | 3.8 | 3.0 |

## Who holds the state

| Option | Result |
|---|---|
| The replica, by run id | No copying, but a run is tied to one process, whose death loses every run's state. |
| The run, as bytes | Chosen. A call can be repeated on any replica, and a fork of the simulation copies the state with itself. |

The worker pickles a state inside the sandbox, and no other process decodes it. That costs 0.1 ms per call for 5 KB.

## Who batches

| Option | Result |
|---|---|
| Ray Serve's `serve.batch` | It calls the model in its own process, outside the sandbox, and a campaign on one machine has no Ray. Not tried. |
| Replicas placed across the Ray cluster | Each of a run's 4,500 sequential calls would cross the network. Not tried. |
| One server process per host | Chosen. A lost host takes only its own runs, which are retried anyway. |

A single run starts a server of its own, so that there is one path, and so that its forks can connect. A run whose server dies or
sends no heartbeat for 20 s does the same. The transport is `multiprocessing.connection` on an abstract Unix socket.

A failed batch restarts the replica, and its calls are then repeated alone, three times each. Catching the exception in the worker
would save the restarts, but a CUDA error persists in its process, and would fail the other runs.

## Padding

A matrix product's rounding depends on the batch size, so every batch is padded to `max_batch_size` with copies of its first call.
A padded batch costs as much as a full one. The pool therefore waits for the runs that were answered in the last second, for at most
the previous batch's duration. The default size follows from the plan, and never from the worker count or from a measurement.

The trial compares answers and states, in order, shuffled and alone. Hints are integers, which hide most differences in the last
bits: the 50M model gave equal traces at sizes 16 and 32. So the test finds a model that mixes rows, keeps state or draws from a
global generator, but it can miss a rounding difference that rarely changes a hint.

## Keeping the cores busy

A run with a size of 16 waits 60 ms for each call and then simulates for about 5 ms. It counts as that fraction of a core, from the
trial's time per batch. A fixed fraction of 2 / size was the first idea, but for a cheap model it would start eight times as many
busy processes as `--workers` allows.

## Results

`benchmarks/shared_model.py --workers 5 --duration 240`: 32 runs of 150 nodes, the 50M model, per-node outputs. One run of each, on a
host with other load. The times are the replicas' CPU time, with the padding and the encoding.

| `max_batch_size` | Milliseconds per call | Replicas | Memory per replica |
|---|---|---|---|
| 16 | 3.9 | 2 | 232 MB |
| 32 | 2.4 | 1 | 233 MB |

With 60 s runs, a size of 16 took 5.7 ms, probably because the batches at a campaign's start and end are not full. The default
stops at 16, which halves the cost of such a batch and the wall time of a run.

Opening a session on a running replica takes 0.03 s, with 200 MB of weights in the copy. The first run waits 2.6 s.

At 1,000 nodes the 1M model's call took 1.8 ms in the worker, of which the forward pass was 0.3 ms. The largest part, 0.6 ms, was
`tolist` of the 1,000 by 4 matrix of peers. Encoding it from its flat values brought the call to 0.9 ms. The run's own encoding of
the observation takes 0.4 to 0.6 ms; two rewrites of it gained nothing measurable.

## Again at 1b630d66

All on a host with a load of 40 to 80, and one run each.

| Measure | Result |
|---|---|
| `shared_model.py --workers 5 --duration 240 --first-seed 9401` | 3.8 ms a call in batches of 16, with 2 replicas of 231 MB; 1.8 ms in batches of 32, with one of 233 MB |
| The same with 2 runs of 120 s, at sizes 16, 4 and 1 | 17.6, 14.0 and 10.0 ms a call |
| A session of 1,000 nodes on a running 50M replica | 0.02 to 0.03 s; the first waits 2.1 s |
| 32 runs of the online learner with a measured latency, from seed 9301 | Equal digests with 1 and 32 workers, with two killed replicas, with a stopped one, and with a killed server |

Padding pays only while several runs share a host. A run's calls are sequential, so a lone one waits for a whole padded batch each round:
in a fifth of the learned night, the 50M model's replicates took 400 to 500 s for 50 to 70 s of their own CPU time. More replicas on idle cores
would remove only the wait for other runs' batches, and were not tried.

### Live, with a failing replica

`live_advisor_isolation.py`, 31 nodes, seeds 9602 to 9613, at a load of 30 to 85. The values are the p99.9 latency in milliseconds. No run changed a view.

| Advisor | Runs without a saturated host | Median ratio | Runs with one |
|---|---|---|---|
| None | 998, 1,077, 1,093, 1,177, 1,253, 1,303, 1,428 | | 1,710, 1,928 |
| A slow replica | 1,018, 1,027, 1,049, 1,073 | 0.88 | 1,823 |
| A hung one | 974, 1,113, 1,252, 1,420, 1,589 | 1.06 | 1,689, 1,795, 1,948, 2,852 |
| A dead one | 1,020, 1,094, 1,148, 1,239 | 0.95 | 3,192 |

The hung replica's two high values each come from one second, 2 and 7 s after it hung; its other timeouts, one every 3 s, left no mark. Runs without an
advisor have outliers too, and all values above 1,600 came with nodes that waited for a core. A probe's fsyncs took at most 40 ms in the later runs, so the disk was not
their cause. The host's load is the likely one. At e46c3b79 and a load of 5 to 7, seed 9620 had 870 ms without an advisor, 891 with a slow replica and 926 with a hung
one. Its dead replica's run had 1,606, while a test suite started on the host. That peak came 20 s after the last call, and the seconds around the death stayed at 840 or less.

## Forks of an ordinary Python advisor

Feeding the earlier observations to a new process was the first plan, and works for commands too. With 30 forks per run it would
multiply the calls by 15. The worker instead forks, and its child uses the same pipes while the parent waits. That is wrong for a
process with other threads, child processes, open files or scratch files, so such an advisor cannot branch.

## The rules at a10a56b5

| Key | Meaning |
|---|---|
| `max_batch_size` | Every batch is padded to this size, which can change the answers. It is 1 in a single run. A campaign takes the largest power of two that its experiments fill, up to 16, or [1 for a quick model](command-path-cost.md). |
| `replica_count` | Replicas per host. By default one is added whenever a full batch waits, up to half as many as there are cores, or as many as the GPUs allow. |

A trial compares the answers of mixed, shuffled and lone calls. If they differ, gact sets `is_repeatable = false` and
warns; the trace still replays. While runs wait for a batch, a campaign starts more of them than it has workers. The
replicas' output is in `logs/replica-*.log`.
