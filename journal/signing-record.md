# The signing record

## Problem
With n = 4, one equivocator and a partition, a node whose data directory was restored from a copy reported
`caught_up` at height 7 after it had committed 46, voted, and forked the log. Its restart query counted the
node itself, so two answers sufficed, and one of them was Byzantine.

## Options
| Option | Result |
|---|---|
| Treat every restart as a lost disk | Not built: after a power loss of all nodes, nobody could answer. |
| Write the record before or beside the log sync | Not built: it hides the second sync, but a power loss could leave every record ahead and halt the cluster for good. |
| Write it after the log sync, without syncing it | Nearly free, but a power loss leaves it behind, and a power loss is when directories get restored. |
| Write and sync it after the log sync | Chosen. |

One write, in µs, on ext4 in a shared 32-core VM with a load average of 17. Three repeats of 300 writes:

| Method | CPU | Median wall time |
|---|---|---|
| Temporary file, rename, directory sync | 403, 429, 414 | 942, 1009, 947 |
| Append and `fdatasync` | 68, 70, 76 | 222, 228, 246 |
| Overwrite one of two blocks, `fdatasync` | 56, 56, 54 | 189, 185, 176 |
| The same with `O_DIRECT` and `O_DSYNC` | 51, 45, 45 | 177, 174, 147 |
| That with encoding and checksum, as built | 80, 89, 75 | 212, 220, 199 |
| Overwrite without a sync | 3, 3, 3 | 2, 2, 2 |

With a single slot, a torn write would erase the record, and a restore after it would go unnoticed.

## Cost of the second sync
The same source with and without the write, alternately, at 20,000 commands/s with no advisor:

| Run | Measure | Without | With |
|---|---|---|---|
| Live, 31 nodes, 20 s | Mean latency, ms | 734, 744, 736 | 714, 779, 710 |
| | CPU of the nodes, s | 21.1, 21.1, 20.4 | 21.3, 19.3, 21.8 |
| Sim, 150 nodes, 120 s | Mean latency, ms | 678.7 | 679.9 |
| | CPU, s | 4.8, 4.9, 3.0 | 3.8, 3.3, 3.9 |

Only the simulated latency differs by more than the noise of the shared machine. `slow_disk` does not delay
the record. Delaying it too would have doubled the fault in every existing experiment.

## Gain
`tests/runtime/sim/test_rollback.py` forks on each of its three seeds when the record is rolled back too, and
on none otherwise. In 400 random schedules of restores, power losses, pauses and partitions at 4 and 7 nodes, half with f
equivocators, 264 had a detected rollback. None broke a promise, and no intact directory was reported as old.

## What the first design missed
- One round is not enough. A leader's proposal does not raise its voted round, and a node that abstains after a
  restart signs timeouts below it. The record holds the voted, the proposed and the entered round.
- A node stored its safety record at the rejoin before it raised its rounds. A restart before its next vote would
  have found the directory behind the record again. It now raises them first, at least to the record's.
- The budget debts cannot be log records, which simulated nodes share. A file of their own would cost a third
  sync, so they are in the signing record's slot.

## The rules at bfa1273

The file has two checksummed slots of 4 KiB that are overwritten in turn, so a torn write leaves the
previous record. A record that is missing, unreadable or behind is rebuilt from the directory at the
next start. The node needs write access to `keys/`.

The file also holds the debts of the guard's cost budgets, which differ between nodes and so stay out
of the log. A changed debt is written at once, without delaying a message. A lost disk clears them.

| Disk | Answers needed | Until then and until it has caught up | Votes and proposes |
|---|---|---|---|
| Intact, or with a torn tail | q − 1 | Answers peers, sends timeouts, refuses clients | From view h + 2 |
| Lost: empty, damaged or old | q | Sends no vote, timeout or answer | Once it has *rejoined* |

A node has rejoined when it holds a QC from a view above h + 1, and from a round above those of its signing record, and has
synced the state and blocks up to it. Until then a node with a lost disk counts toward f for progress, but it cannot cause a
fork: with f other nodes silent, the cluster waits. A rollback of both the directory and the record looks like an intact
restart, so that node counts toward f for safety too until it has rejoined. Only the first start of a cluster, whose keys
have signed nothing yet, skips the query.
