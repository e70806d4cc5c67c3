# The load as a function of the specification

## Problem

A full run has 36 million commands, 2.3 GB. They have to be generated, signed, and later checked
against the log, and the control run needs the same ones. The goal was 200 ns per command for all
of it.

## Decision

Run boundaries depend only on scheduled times, never on when the process wakes up or on the
window. The first plan recorded boundaries; fixing them instead means that nothing about a command
is stored, and that a backlog is an index. The price is that a backlog cannot be merged into longer
runs (see client-recovery.md). The evidence of a 180 s run at 20,000 commands/s has 72 kB.

The one exception is expiry: a run that waited longer than `timeout_ms` gets no sequence. Each such
skip is written before the next run is sent.

## Measurements

`python benchmarks/client_cost.py`: ns of CPU per command, 4 simulated nodes, 180 s, default load.
Each row adds one change, with three runs each. The 32-core machine had a load average of 30 to 44,
so differences below about 30 ns are noise.

| Change | Send | Replies | Validity | Total |
|---|---|---|---|---|
| First version: a dict model, 8 MiB batches | 194-222 | 116-136 | 341-427 | 679-775 |
| An array model for values of one size, 2 MiB batches | 172-196 | 102-119 | 218-222 | 505-551 |
| BLAKE3 output instead of SFC64 | 189-200 | 118-129 | 180-235 | 499-573 |
| Stale read results are dropped before verification | 175-191 | 92-102 | 224-227 | 503-528 |
| Resubmission 10 ms after a redirect | 179-208 | 92-109 | 218-234 | 517-545 |
| A former leader stops answering (in the node) | 194-213 | 95-107 | 222-230 | 529-553 |
| Not adopted: `run_interval_ms = 200` | 136-140 | 90-99 | 166-185 | 403-432 |

- The batch size alone: 295-325 ns of validity at 8 MiB, 274-279 at 1 or 2 MiB.
- Wrong guess: BLAKE3 yields 8 bytes in 1.1 ns and `SFC64.random_raw` in 2.9 ns, yet the total did
  not move. It stayed, because no NumPy upgrade can change it.
- Chunk size, best of five in isolation, for schedule, commands, split and signing: 161 ns at
  128 KiB, 111 at 256 KiB, 108 at 512 KiB, 138 at 1 MiB. Only the last had page faults (6,075 for
  1.2 million commands). The table above still has 1 MiB; 512 KiB was chosen after it.
- The two protocol changes are invisible in the client's time, so they were counted instead
  (31 nodes, 32 s). The delay lets the other sessions' acknowledgements arrive first: runs sent fell
  from 7,761 to 6,587, and each is a signature check for the leader. The node's change cut
  acknowledgements from 1,801 to 1,401 and read results from 2,073 to 1,385.
- A 200 ms interval adds 50 to 100 ms of waiting by construction, and the live median was already
  722 ms of a 1 s target with 7 nodes.
- With a load average above 200, the final code measured 639-752 ns, and 356 ns at 100,000
  commands/s.

## What remains

The goal is missed by a factor of 2.5 on the loaded machine. From the rates above and 3.3 µs per
8 kB hash, generating and hashing each byte twice (client and checker) takes about 70 ns. Most of the
rest is Python work per run: sending costs 185 ns per command with 125 commands in a run and 85 ns
with 625, which is 16 µs per run, spread over a dozen calls. Longer runs would close most of the
gap, at the cost in latency above. Reusing the client's digests in the checker would save a hash,
but would store 32 bytes per run and would not remove the need to rebuild the values.

## Live load process

7 nodes, 20 s, CPU time including start-up, sampled with psutil on the loaded machine.

| Load | CPU | Resident memory |
|---|---|---|
| 20,000/s, 16 sessions | 0.8 s | 59 MB |
| 100,000/s, 16 sessions | 1.0 s | 60 MB |
| 20,000/s, 1,024 sessions | 7.6 to 13 s | 190 MB |

With 1,024 sessions, the session logic was about a fifth of a py-spy profile, and Ed25519 signing
nearly half of that. Most of the rest was the transport, where each session connects to each leader.
One connection per process and node would remove most of that part.

## The rules at bfa1273

A logical client has a rate and a region, and uses one session in that region. A sum of Poisson
processes is a Poisson process, so a session draws its arrivals at the total rate of its clients.
Results are therefore reported by session, not by logical client. With fewer sessions than regions,
only the first regions have clients. Each session sends over its own link. The sessions of a region share
their replies, and each has its own proof in them.

Commands, scheduled times and request boundaries are a function of the specification alone. An advised
run and its control are offered the same commands at the same times, in either runtime. The
generator reads only BLAKE3 output, through tables of 4,096 quantiles. Within one quantile,
keys are equally likely and gaps are equal.

A put's value is a range of 65,521 pseudorandom bytes that repeat, so two values of one size are equal
with a probability of 1 in 65,521.

Commands are not stored: replay, `gact log --commands` and the checkers rebuild them.
`clients/outcomes.trace` in each run directory holds the rest: the time and block height of each
acknowledgement, the time and a 48-bit digest of each set of read results, the expired requests, and each
request's stamp.

The `validity` checker hashes every rebuilt request, and compares each session's hash chain with the
committed log, block by block. It executes the whole log on a model that shares no code with the nodes'
state machine, and compares each read result that a client accepted. Its `checked_count` is the number of commands
plus the number of read results. Nodes return at most 8 MiB of results per session per block; the
generator does not repeat the gets beyond that, and they are not counted.
