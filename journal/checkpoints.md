# Later trials start from stored checkpoints

## The problem

On a fifth of the night, [replicate pairs took 48,000 of 69,600 CPU-s](where-the-time-goes.md). Each repeated its run up to an episode, in both arms,
only to fork there. A pair's name had a digest of its forks, so a changed request discarded the pairs that idle cores had started, and two advisors
rarely shared a control's pair. The same discarded runs, and the sampled replays, were the 8,800 CPU-s that no manifest showed.

## Options

| Option | Result |
|---|---|
| Paused child processes | Not built. A run of 150 nodes is resident with 190 MB, and rewrites most of its 50 MB of state between two episodes. Ten for each of 32 running and as many waiting runs exceed 32 GB. They also end with their host or a resumption. |
| Sequential trials inside the advised run | Not built. The control would still need stored states, the advised run would wait for it, and the rule needs the whole pair before it knows what to ask. |
| One second pass of both arms in lockstep | Not built. It costs a whole pair for each experiment with a difference, and shares no control. |
| A pickled simulation | Chosen. At 150 nodes it has 6,000 objects and 50 MB, which compress to 8.5 MB. Storing takes 0.25 s, as long as 19 simulated seconds; loading takes 0.12 s. |

I expected a simulation to be too tangled to pickle. The objects were few, but four things did not survive plain `pickle`:

- **Addresses.** Request rows, read results and the load's cursors hold raw addresses. Each class now lists the arrays that have them. The pickler
  records where every buffer was, and the loader moves each address with its buffer. Scanning all integers for addresses would need no declarations,
  but without address randomization the heap starts among the values of `time_us`. The first test crashed on the mempool, which I had missed.
  Relocating after the load was wrong: `pickle` hashes and compares dictionary keys while it loads, which crashed on a `Forward`. A hash without addresses
  left `__eq__` on collisions and the hash of deferred bytes, which silently merged or misplaced keys. The buffers now precede the graph, and are relocated
  before any other object exists. At 150 nodes, storing takes 46 to 65 ms instead of 43 to 56, and loading 21 to 67 instead of 39 to 55.
- **Identity.** Registers, tables and routines are keys by identity, so module constants are stored by name. The first version
  missed those inside a constant's attributes, which hold the collectors' shares. A checkpoint between two votes or timeouts then lost them, so its
  forks differed or never ended. The tests had no such checkpoint; the first of some random scenarios on `wan` had. A test now covers every such key.
- **Defaults.** msgspec omits a default only if it is the same object. A restored `nodes = "all"` appeared in the traced hints, and changed the digest.
- **Linked lists** of blocks exceeded the recursion limit, and are stored oldest first.

The key-value table is left out, because a state rebuilds it from its snapshot. That saves 10 of 59 MB. Zstandard's fast levels gained little:
level 1 takes 0.15 s for 8.5 MB, and level -20 takes 0.10 s for 23 MB.

## Which times get one

No result depends on a checkpoint, so a run decides by its measured CPU time. At an episode that it forks, it stores one if the simulation since the last
has cost five times as much as storing. At any other episode the factor is 40. Short runs therefore have none, and their trials repeat a cheap prefix.
A job that had to run a prefix stores a checkpoint for the next request. They are deleted with the last verdict that can use them.

## External advisors

A `BatchAdvisor`'s state is bytes, which the checkpoint holds without decoding them. Any other isolated advisor is started again, and is sent the earlier
calls. The observation log lacks the nodes' reports, so the checkpoint has the compressed messages. If the new process answers differently, it is not that
run's advisor, and whole pairs replace the forks. The same method forks a command, which needed eight whole pairs before. It repeats the calls of the
prefix for each fork, so for a command whose calls cost far more than the simulation, it is dearer than those pairs were.

## Trust

Loading a pickle runs code, and a result directory may come from anyone. Each checkpoint has a keyed BLAKE3 signature over the code, the specification,
its time and its content. The key is in the user's state directory. A checkpoint that fails is ignored.

## Scheduling

A trial is identified by its run and its fork, so a job never becomes obsolete, and a control's trial serves every advisor. A sampled replay at first started after
its run's last trial, and ran every fork from time zero. [trial-cost.md](trial-cost.md) has what replaced that.

Idle cores used to start every pair up to the limit. They now start only those that the rule calls likely. `progress.json` sums the CPU time of the jobs by
kind, so that no cost is outside every row again.

## What a fork costs

One run each with the advisor `good`, in CPU seconds, on a host with a load of about 25:

| Scenario | Run and checks | Forks | Forked seconds | Their CPU | Their checks | Checkpoints |
|---|---|---|---|---|---|---|
| `leader-failures`, 150 nodes | 38.9 | 26 | 520 | 15.4 | 0.7 | 1.3 for 5, 30 MB |
| `disk-failures`, 150 nodes | 37.5 | 32 | 812 | 24.0 | 1.0 | 1.6 for 6, 35 MB |
| `silent-nodes`, 750 nodes | 66.5 | 20 | 365 | 24.9 | 0.7 | 1.6 for 4, 34 MB |
| `bursts`, 150 nodes | 96.3 | 20 | 283 | 20.4 | 0.6 | 2.1 for 4, 41 MB |

A forked second costs 1.4 to 2.1 times the run's mean, because it is a disturbed one, and because a fork's 16,000 page faults take a fifth of its time.
Copying the heap at once did not help: a fork took 0.48 s, 0.55 s after `MADV_COLLAPSE`, and 0.56 s after `MADV_POPULATE_WRITE`. Each fork also imported
`numpy.random` for 20 ms, which its parent now does. A job of later trials has a fixed cost of about 1 s, half of it for the checker's table of the offered
load, so jobs are sized to about 10 s.

What remains is the number of forks and their length. One for a start covers 16 s: a mean delay of 3 s, a lead-in of 4 s, a window of 8 s and the drain.
One for an end covers 28 s, because its new leaders must be probed and must then meet the fault. The delay could be free if the run itself stepped to each
fork's position, and the faults came earlier instead of later. That would save about a sixth, and was not built.

## Result

All measured before catch-up was rewritten, with one seed each, on a host with a load of about 45. The target for everything beyond the first pairs is 35%.

| Campaign | First pairs and checks, CPU-s | First forks | Checkpoints | Later trials | Replicate pairs | Share |
|---|---|---|---|---|---|---|
| `leader-failures`, `fifth-crashed` and `byzantine-leaders` at 150 nodes, four advisors each | 512 | 173 | 14 | 175 | 13 | 73% |
| `region-outages`, `withheld-data` and `forged-messages`, one advisor each, stopped | 515 | 236 | 27 | over 1,411 | 0 | over 325% |

The fifth of the night had over 450% in replicate pairs alone. No prefix is repeated any more, so the rest is the number of trials. In the second campaign,
differences with nearly as many gains as losses, such as 8 to 5 in 32 trials, stayed open for 32 to 128 trials.
