# Control steps: routines, and what is left

At `66a7e1c`, the steps that Python executes for consensus and the guard cost 5.3 ms of a 13 ms round, with their recording. Each class of nodes
with an equal state repeated a round entry of 300 to 540 µs, and the classes multiplied: a node's guard, its Byzantine wrapper and its position in the
relay tree each split them again. On a WAN without any attack, about 8 steps a round evaluated the guard.

Times are CPU ms per 400 ms round, with the versions in turns on one core. The host ran 40 to 70 processes on 32 cores, so the values are inflated,
and comparable only within a row. Each row is one paired run, and differences below 0.1 ms are noise. Trace digests were equal unless noted.

## The roofline

| Part | Limit | Basis |
|---|---|---|
| Steps in Python | 0 | If every program outlived its round |
| The same, with states as Python objects | about 1.2 ms, estimated | One execution each of the leader's proposal, its QC, a header, a payload and the guard, on plain integers |
| The kernel, per node | about 0.5 µs | 260 instructions at 4 cycles, and 6 events and 45 effects at 20, with everything in the cache |

The kernel takes 2.3 µs per node and round. Sampled by source line, a third is the interpreter, a third is waiting for memory (each node has 1.2 kB
of registers and clocks, which two passes a round load again), and the rest is the queue, the links and the disk.

## Routines

The plan was to split a round entry into three steps: consensus, the guard, and consensus again. But a proposal that enters a round is voted on in
the same step, with that evaluation's nominee, so consensus would have needed continuations. Keeping only an id of the guard's state in a register,
as a prototype did, separates the states but still repeats the whole step for each pair of classes.

A *routine* is instead a call within a step, with its own state, registers and memo entries. The caller's program has one instruction for it and
branches on its plain result. A routine's writes take effect when it returns, and the caller may then lack a branch and start again in Python. An
undo log would cost every node a copy of each write. So each frame logs its calls' results instead, and a repeated frame reads them from that log.

The guard's accounting is a nested routine without a state, whose inputs recur, so it is recorded once per run; see `guard-step.md`.

## Each change

| Change | Run | Before | After | Kept |
|---|---|---|---|---|
| Exact integers and reports as events (not for speed) | steady, 1,000 nodes, simulation only | 14.84 | 14.86 | yes |
| The guard as a routine | withheld-data before its attacks, 500 nodes | 21.77 | 19.34 | yes |
| | steady, 500 nodes | 15.84 | 15.58 | |
| Programs of stateless routines survive collections | withheld-data, 500 nodes | 17.26 | 17.15 | yes |
| Small tables interleaved; effects performed in place; prefetch one event ahead | kernel only, steady, 1,000 nodes | 2.98 | 2.90 | yes |
| | kernel only, withheld-data | 3.86 | 3.69 | |
| A step's fixed cost: stores and the mailbox in the kernel, `struct` for words | simulation only, steady, 450 nodes | 7.13 | 7.01 | yes |
| | bursts | 8.06 | 7.85 | |
| Prefetch all registers in use | kernel only, steady, 700 nodes | 2.16 | 2.02 | yes |
| | kernel only, bursts | 2.67 | 2.59 | |
| Publish to clients in a timer's step (other digests) | simulation only, steady; bursts; 450 nodes | 6.24; 9.92 | 6.30; 9.82 | no |
| The same, and prune the mempool there | | 6.24; 9.92 | 6.45; 9.87 | no |
| Record a vote's step at once, instead of at its second occurrence | steady; bursts; 700 nodes | 8.99; 11.27 | 9.13; 11.27 | no |
| Collect every 1, 2, 8 or 16 s instead of 4 | steady, 450 nodes | 6.37 | 6.51, 6.41, 6.32, 6.43 | no |
| Trace segments of 16, 32 or 128 thousand decisions instead of 64 | with checks, steady, 700 nodes | 9.20 | 9.39, 9.10, 9.57 | no |
| Runs of loads, stores and arguments without a dispatch | kernel only, steady; bursts | 2.02; 2.59 | 2.12; 2.55 | no |
| No event for the report of a round whose call is already due | kernel only, 1,000 nodes | 2.66; 2.72 | 2.56; 2.69 | no: an observation could hold a later report |
| The kernel's arrays on huge pages from the start | kernel only, 1,000 nodes | 2.73; 2.50 | 2.73; 2.58 | no |
| No prefetch of registers; none for payloads | kernel only, steady | 2.38; 2.66 | 3.11; 2.93 | no |

Publishing in its own step had gained 0.6 to 0.9 ms in a prototype. That gain came from not repeating the guard for the few nodes with subscribers,
and the routine had already taken it. What remained only traded a repeated round entry for an extra step.

Two guesses were wrong. Moving the prefetch from the start of a bucket to one event ahead was to hide a fifth of the kernel's time, and gained 3%:
the stalls only moved to the prefetch instructions. And the fixed cost of a step looked like 1 ms in a sampled profile, but most of that is probably the
first touch of cold memory, which the next function pays if this one is inlined.

A live node pays for the separate scopes and the range checks. A round on plain integers took 200 µs against 155 at `66a7e1c`, with the guard's new
accounting, of about 9 ms that the process spends on a round at 150 nodes.

## What is left

In `steady` at 450 nodes, Python executes 17 steps and calls a round. Apart from the command path, they are:

| Step | Per round | ms |
|---|---|---|
| The guard, for the followers (recorded) and for the leader (plain) | 2.1 | 0.9 |
| The leader's QC and proposal, without the block's execution | 2.3 | about 1.0 |
| The followers' header, payload and handover | 2.4 | 0.7 |
| Round entries of nodes with a mempool or subscribers | 1.5 | 0.35 |
| Votes | 3.9 | 0.25 |

These figures include the overhead of the tool that attributes them, about a quarter. The profile is flat: no function of a step has 2% of a run.

`step-overhead.md` has the later changes to these steps.

**Round-relative programs for followers' steps were not built.** They could save at most the third row. The step would still have to build the next
state, the vote and the trace entries as Python objects once per round, which is most of that row, so the block tree and the certificates would have to
become tables first. The leader's guard differs from its followers' in its backlog and its round time, and is a class of its own for that reason.

## All changes together

At `9f26bcb`, with the new command path and the other changes of that time, one arm with its checks took 0.52 times the CPU of `66a7e1c` at 150 nodes
(0.48 to 0.58 by scenario), and 0.61 times at 1,000 (0.45 to 0.68). The night's scenarios ran at a third of their length on a fresh seed, one pair
each. The goal was 0.5, with none above 0.65. The miss at 1,000 nodes is the work per node, which hardly changed: the kernel, the trace and its checks.

With `simulator.memoize` on and off, that commit gave equal traces and client records for 10,000 explored schedules on seed 4217, and for each night
scenario at 150 nodes and 90 s.

Consensus, the guard and their recording together fell from 6.8 to 4.3 ms a round, and the kernel from 1.7 to 1.4 (sampled stacks; the ten scenarios
at a sixth of their length, 450 nodes). That is 0.63 times, where the plan was 0.51.
