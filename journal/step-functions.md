# Step functions and recorded steps

## Problem

The simulator ran each node's Python code for each event: 47 µs per node-round, with a flat profile. Almost all of that
work was repeated, because nodes differ only in their ids and clock readings. Its shortcuts were caches inside the
protocol, and two of them changed results.

## Options for keeping exact times out of the shared state

| Option | Result |
|---|---|
| One effect and one query per use of time ("start this stopwatch", "has it passed this bound"), each built into the kernel | Not built. The pacemaker, the fetch delay, five budgets and the sync rate limit each need their own arithmetic. The kernel and the live runtime would each have held a copy of it. |
| Local integers: the logic does ordinary arithmetic on values from its environment, and the simulator records that arithmetic | Chosen. A live node computes on plain integers. The simulator passes symbols, whose operations become a program and whose comparisons become its branches, as in a tracing compiler. The kernel knows nothing of the protocol. |

So a timer, a stopwatch and a balance are all *registers*. There is one `TimerExpiry` input instead of one per timer, and the
step compares the clock with each deadline.

Per-sender data (who has voted, who was answered, who is banned) is in *tables*. The quorum accumulator is therefore ordinary
logic too, and a vote below the quorum leaves the state unchanged.

A vote's share differs by node. The simulator's signer returns a placeholder that stands for the sender's token, and the
kernel keeps each message's first sender. A replayed vote therefore still fails verification.

## What made states differ

A script listed, for each header, the fields in which each state differed from the commonest one.

| Field | Cause | Change |
|---|---|---|
| `proposed_round` | A past leader differed for good | It rises to the last round that the node has left |
| The last eight view outcomes | They held exact durations | The node reports one, and the advisor's host keeps the history |
| The list of full blocks | A node that skipped blocks differed until the next overload | Entries expire by height |
| Subscriptions, mempool, download | Compared by identity in the first version. Three idle past leaders were unique in every round, and the leader recorded its vote step again after each submission. | Moved to per-node *slots*, which only the steps that need them read |
| Downloads of silent nodes | Each retried forever with its own times | A silent node does not fetch |

Python steps per round at 500 nodes, before and after the last two changes (before with good advice, after without an advisor):

| Scenario | Step | Before | After |
|---|---|---|---|
| `bursts` | votes, recorded | 14.4 | 3.1 |
| `steady` | headers | 4.6 | under 2.5 |
| `silent-nodes` | headers | 56 | about 10 |
| `silent-nodes` | timers | 136 | under 5 |

The window's step and its last eight samples still split the nodes into about ten classes while leaders fail on `wan`.
That is most of what remains: each class costs about 0.3 ms for the header and 0.12 ms for the payload.

## The kernel

Measured at 1,000 nodes without an advisor, on a machine that was half busy; repeats varied by about 20%.

| Version | µs per node-round |
|---|---|
| First: a 4-ary heap, a comparison and a branch as two instructions, registers by node | 2.9 to 3.8 |
| No reference counts on the arrays | no change beyond noise |
| A timing wheel, fused queries, registers by column, stores inside the program; not measured apart | 2.1 |

A sample of instruction addresses put about a third of the first version's time in the interpreter, a quarter in the effects
and a fifth in the heap. The guess that cache misses dominated was wrong: no load took more than 5%.

Numba's own cache cost each process 0.4 s, and each call 2.5 µs for unpacking 24 arrays. The kernel is now loaded as object
code and takes one table of addresses.

## Faults of the first version

Equal digests with and without memoization held from the first run, so that test did not find these. A second reading and
`gact explore` did. All were in the simulated disk, which no longer runs the store on every write:

- Overlapping checkpoint writes left an end without its beginning in the log of operations.
- The files of a restart were released at the next checkpoint, although they held voted blocks above it.
- The backup of a stopped node ignored the crash that had emptied its disk.

## What was not built

- Recording the guard's arithmetic once, as a subroutine that later rounds reuse. It is under 3% of a run.
- Keying a vote's program on only the part of the state that it reads. Slots removed the need.

## The rules at 87b7b85d

Work on immutable data, such as checking a certificate, goes through the cache `SharedWork`, on which no result depends.

The kernel knows what each kind of effect costs, but none of the protocol's rules.
