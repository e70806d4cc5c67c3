# The cost of a round with TCP, stripes and large commands

## Problem

The learned night allows about 70 CPU-s for a 30-minute control at 450 nodes, or 15 ms a round, and the scripted night was to take 0.4 times the CPU of `3562ee88`.
**Both are missed.** The changes below gain 3 to 12%. A control of the learned night takes about 170 CPU-s, extrapolated from 100 s. A WAN round costs twice what it did
at `3562ee88`, because the model now has TCP windows and striped payloads.

## Method

Figures are the CPU seconds of one simulation and its checks, without start-up or forks, with CPython 3.11.7 on a 32-core AMD EPYC VM at a load average of 20 to 90.
The versions of a row ran at the same time on one core, so only figures within a row are comparable. *Before* is `8cf4a79d` without the four changes. The two gave equal
trace digests in every pair.

- *Learned* is a control with the learned night's load and network: 20,000 commands/s of 256, 640 and 3,456 bytes, on a WAN with BBR and unequal nodes.
- *Large commands* is that load on a LAN with links of 100 Gbit/s.
- `steady` (LAN) and `bursts` (WAN) are the night's scenarios, with `good`.

## Result

| Run | Seed 4101 | 4102 | 4103 | Ratio |
|---|---|---|---|---|
| Learned, 450 nodes, 100 s | 10.54 to 9.43 | 11.09 to 9.70 | 10.18 to 9.37 | 0.87 to 0.92 |
| Large commands, 450 nodes, 200 s | 6.40 to 5.97 | 6.04 to 5.73 | 6.40 to 6.06 | 0.93 to 0.95 |
| `bursts`, 750 nodes, 80 s | 7.88 to 7.01 | 8.17 to 7.23 | 6.56 to 5.86 | 0.88 to 0.89 |
| The same at `3562ee88` | 3.07 | 3.86 | 3.30 | now 1.8 to 2.3 times |
| `steady`, 450 nodes, 200 s | 6.03 to 5.88 | 5.80 to 5.60 | 5.49 to 5.34 | 0.97 to 0.98 |
| The same at `3562ee88` | 5.75 | 5.38 | 5.13 | now 1.02 to 1.04 times |

Each change's own gain is from one pair, of the simulation alone unless stated.

| Change | Run | Before | After | Own gain |
|---|---|---|---|---|
| Kernels classify submits, find a missing sequence and measure results; a reply selects its results once | `bursts` without congestion control, 150 nodes | 2.93 | 2.77 | 5% |
| The kernel prefetches the connections of a range of recipients | `bursts`, 750 nodes | 8.46 | 7.69 | 9% |
| Snapshots are exported in place; sizes are drawn with integers; a kernel finds a session's range | Large commands | 12.07 | 11.61 | 4% |
| The offered requests are tabulated once for all forks | The check of 26 forks of a 30-minute run, one version after the other | 1.56 | 0.54 | 1 s a run |

`perf` found the second one. Two loads took 29% of the kernel: a connection's window and its last arrival time. Both tables have an entry per pair of nodes, 24 MB at 750
nodes. A broadcast reads them in order, but a relay's group is scattered by a hash.

## Failures and wrong guesses

The kernel's attempts are compared by its samples per sample of the rest of the process.

| Attempt | Before | After | Outcome |
|---|---|---|---|
| Prefetch the next queued bulk copy, and give the registers a stride of an odd number of cache lines | 0.32 | 0.33 | no gain |
| Prefetch the receiver's link, instead of its registers, for a message that has yet to pass that link | 0.129 | 0.135 | worse: the registers then miss the cache |
| Always record a guard call whose state other nodes share | | | not built: 0.8 to 1.0 calls a round run twice, and 0.5 to 1.0 would be recorded in vain; about 0.5% |

- Eight times more bytes were expected to dominate the learned night. On a LAN such a control takes 53 CPU-s, which fits the budget. The WAN adds the other 120.
- Chunks were expected to hash faster right after their export. BLAKE3 runs at its limit of 225 µs per MiB either way.
- Parsing the kernels' sources for their cache keys looked like a third of the start-up in a sampled profile. A timer gave 0.1 s per process, so it stayed.
- `py-spy --nonblocking` joins the halves of different stacks. Its callers are usable only in blocking mode.

## Where the time goes

These are the steps that Python executed per 400 ms of *Learned*, after the first change, with timers around them. The round took 33 ms. Each limit is an estimate.

| Part | Count | µs each | ms | Count in `steady` | Limit, ms |
|---|---|---|---|---|---|
| Submissions | 85 | 60 | 5.1 | 4.5 | 0.3: two kernels each |
| The guard | 12 | 360 | 4.5 | 2 | 0.1: one program for all rounds |
| Votes, with execution and snapshots | 3.4 | 1,220 | 4.1 | 3 | 1.3: memory and BLAKE3 |
| Pieces | 18 | 215 | 3.8 | 0 | 0.3 |
| Headers, certificates and timers | 14 | 220 | 3.1 | 5 | 1 |
| Clients | | | about 4.5 | | 1 |
| The kernel | | | about 4 | | 2 |
| The trace, the advisor and freeing objects | | | about 4 | | 1 |

The roofline is thus about 7 ms, and 1.5 more for the checks. The interpreter has 62% of all samples, and compiled code 14%. No line of Python has over 2%, so a local change
gains about 1%: the number of steps has to fall.

- **Nodes fall into classes.** Some enter a round by a header and some by a piece, with or without the previous payload. The guard's state remembers the last round's class,
  so the classes multiply: 10 evaluations a round on a WAN, against 2 on a LAN.
- **Each pair of a state and a piece is recorded up to four times:** for the first piece, the node's own stripe, the completing piece and the others. Without those branches
  every node would run all their instructions for each of its pieces, which would cost about as much in the kernel.
- **Submits arrive one by one.** Large ones differ by over 1 ms in their time on the link, and clients also upload to the next leader. A wider batch would change the model.
- **Catch-up shares nothing.** In `region-outages` at 750 nodes, compressed to 360 s, a round takes 100 ms, and `continue_download` and `open_download` are 17% of it. Each step
  copies all known sources and scans them about ten times. `TransitMonitor._list_senders` and `SourcePool.has_capacity` repeat their scans.

**Replicates can outweigh all of this.** In `leader-failures` at 450 nodes with `good` and seed 77, at the parent of `7b389dd6`, the first pair took 111 CPU-s with its forks. The
verdict then ran seven more pairs of 1,535 s, and had used 925 CPU-s when it was interrupted. How often that happens was not measured.

## Designs that were not built

[The classes of nodes](node-classes.md) has what replaced designs 1 and 2, and the measurement that refutes design 4.

1. **Collect pieces in a routine.** A routine without a state is recorded once per run, if its item has no round and it looks up no table. So the caller looks up the stripes
   and passes the key, the bit and the counts as arguments, and the routine owns the registers of all collections. It returns one of: dropped, stored, relayed, complete. The
   repair timer and the queries must use the same routine, and the signature check has to move before the test for duplicates, which changes virtual time and so the digests.
   It saves an estimated 2 ms.
2. **Give the guard its round and heights as arguments.** `ControlState` and the shared observation would hold only what recurs: the mode, the rules' states and flags. Rounds,
   heights, leaders and the hint's values become local integers, as `hint_words.py` already does for values per node. Two things stand in the way. A `Decision` is a Python
   object that the trace and the advisor's reports refer to, so its fields must become words of trace rows, in a new format. `CodeStore` drops a program that calls another
   routine or reads the mailbox at each collection, so it must mark the objects of such programs instead. It saves up to 4 ms on a WAN, and 1.5 on a LAN.
3. **Admit submissions in the kernel.** The mempool and the subscriptions become tables of the environment, which a step changes through effects, so that a repeated step
   still gives the same result. Python runs only for a reply, a refusal or an offer. The owners of the requests are Python objects, so rows need object ids that the collector
   marks. It saves up to 4 ms of *Learned*, and 0.3 of `steady`.
4. **A vector operation for followers** does not fit a WAN. Nodes get their pieces at different times and in different orders, and each send draws from one random stream.

Together the first three would leave about 23 ms, or 100 CPU-s. The budget also needs compiled clients, or fewer runs.
