# Speed of the live runtime

## Problem

The targets are 150 nodes on 4.5 cores, which is 12 ms per node-round, and 1,000 nodes at 20,000
commands/s on several hosts, then on one. The first 150-node run took 13.9 ms in its steady state.

All machines are AMD EPYC VMs with other tenants. One Ed25519 verification takes 49 µs in the best batch
of a microbenchmark and 97 µs inside a busy cluster. We attribute that to shared physical cores; the VMs
have no hardware counters to confirm it. The same 83 nodes cost 123 to 218 CPU-seconds on different hosts
of one run. So only paired or alternating figures are compared below.

## Profile

Thread CPU time around 40 functions, in a 48-node cluster on a fully loaded host, before blst. py-spy
overstated the event loop, because it counts runnable threads. cProfile doubled the total.

| Work | ms per node-round |
|---|---|
| Execute 8,000 commands, result chains, snapshots | 3.14 |
| Verify the QC | 2.49 |
| 18 Ed25519 verifications | 1.79 |
| Encode, write and sync the log and checkpoints | 1.24 |
| Hash the runs | 0.83 |
| Sign the vote's share | 0.80 |
| Check and decode frames; send | 0.80 |
| Other block validation | 0.68 |
| Write and sync the trace | 0.49 |
| Guard and advisor link | 0.36 |
| Event loop, reads, consensus logic, evidence, the timers themselves | 3.06 |
| Total | 15.68 |

By `perf`, the interpreter has 23%, BLS 22%, the kernel 14%, libsodium 11%, libc 11%, NumPy 10% and BLAKE3
6%. The profile is flat: no single change closes the gap.

## Each change by itself

Six 16-node clusters, one per variant, ran at the same time on one 8-core host for 70 s, six times. The
reference took 16.6 to 17.6 ms per node-round; a small cluster has a larger share of leader work.

| Change | ms per node-round: median (range) | Decision |
|---|---|---|
| blst for hashing, signing and pairings | -1.37 (-1.06 to -1.45) | Kept; see [signature-scheme.md](signature-scheme.md) |
| `load.run_interval_ms = 200` | -1.26 (-1.17 to -1.51) | Not the default: commands wait 50 ms longer on average |
| `tuning.py` without the trim | -0.28 (-0.15 to -0.59) | Kept |
| `malloc_trim` every 30 s | +0.31 (+0.05 to +0.44) | Every 120 s instead |
| fsync in the event loop, without the thread | -0.31 (+0.11 to -0.39) | Rejected: it would stall relays and shaped packets |

The three settings of `tuning.py`, in one paired run of 32 nodes with a reference of 15.81 ms: `SCHED_BATCH`
15.70, the collector's threshold 15.69, `mallopt` 15.73. We expected far more from `mallopt`, which cuts 40%
of the log's own benchmark; in a node it only took page faults from 67 to 59 a round. Transparent huge pages
cut the faults from 111 to 32 and gained nothing (13.40 against 13.37 ms).

Two changes matter only at 1,000 nodes, and were measured only together with `tuning.py` (see below):
- A leader's first broadcast and 999 replies cost it 124 ms, against 24 ms on open connections. It now
  connects while it waits for the round interval.
- The fork server parses `cluster.json` and draws the leader order once. The start fell from 10.1 to 15.8 s
  to 7.8 to 8.4 s.

Not built: logging the received bytes of a proposal instead of encoding it again, worth up to 0.37 ms. The
decoder skips surplus fields, so a Byzantine leader could have put arbitrary nesting into every log.

## 150 nodes against `baseline-v1`

Alternating runs of `benchmarks/live_cluster.py`, in cores used by the nodes, start-up included.

| Machine, duration | `baseline-v1` | Later commit |
|---|---|---|
| 8-core VM, 60 s | 4.99, 4.63, 4.42 | e0fa5f0: 4.21, 4.01, 4.47 |
| Another 8-core VM, 60 s | 4.45, 4.34, 4.53 | e0fa5f0: 4.07, 4.01, 4.01 |
| 32-core VM, 35 s | 7.33, 7.56 (both with a busy host), 5.83 | 0e92377, before blst: 5.76, 5.77, 5.61 |
| The same, on 8 of its cores | 4.80, 4.77, 4.50 | 0e92377: 4.93, 4.93, 4.83 |

The last row was a regression, which led to the paired measurement of the heap trim. Fewer cores cost less CPU
and more latency: the median is 0.78 s on 32 cores and 0.88 to 0.96 s on 8.

## Long runs

| | 150 nodes, ab23e0c | 150 nodes, e0fa5f0 | 1,000 nodes, ab23e0c |
|---|---|---|---|
| Hosts | one of 8 cores | one of 8 cores | 12 of 8 cores, and one for the runner |
| Duration, s | 1,800 | 1,200 | 1,800 |
| Acknowledged | 100% | 100% | 100% |
| Latency p50, p99, p99.9, ms | 967, 1,425, 1,831 | 939, 1,363, 1,692 | 945, 1,603, 2,147 |
| Mean round, ms | 422 | 420 | 423 |
| Cores used by nodes | 5.11 | 4.68 | 37.7 |
| Memory per node (PSS), first and last sixth, MB | 77, 81 | 77, 82 | 83, 91 |
| Peak disk per node, MB | 39 | 39 | 43 |

Both 150-node runs miss 4.5 cores, although the 60 s runs meet it; the state is larger, and the hosts differ.
In the 1,000-node run, a host with 83 nodes lost power at 573 s and was back at 596 s. The figures include that
outage. All promises passed, replay too. The host counted as saturated for 13 s while its nodes caught up.
Memory at 1,000 nodes still rose by 0.8 MB in the last sixth; we did not find out why.

A third 150-node run, of 1,800 s at 1d74fbc on yet another 8-core host, used 4.09 cores (11.4 ms per node-round) with a
median of 911 ms. The changes since e0fa5f0 explain about 0.3 ms of the difference; the rest is probably the host.

## 1,000 nodes on one 32-core machine

**The wrong guess was that CPU is the limit.** It is the disk. 1,000 copies of 20,000 commands/s are 1.4
GB/s before checkpoints. This disk took 0.7 to 1.3 GB/s for about 15 s and then 0.2 to 0.5 GB/s. Bare
writers with direct I/O reached 0.4 to 1.05 GB/s on the shared machine. Six 25 s runs committed 3,500 to
5,700 commands/s, which is what 0.35 GB/s allows, and every promise passed.

Five of those six runs were not marked as saturated, because the rule looked only at the run queue. Nodes now
report their time in real syncs, and the rule counts it.

With `--set live.data_directory=/dev/shm/live`, which removes the disk from the log and so does not count
toward the target, three alternating 30 s runs on an idle machine gave:

| Commit | Acknowledged | Median latency, s | p99, s |
|---|---|---|---|
| `baseline-v1` | 27%, 100%, 76% | 19.2, 2.8, 6.1 | 27.6, 5.1, 12.1 |
| 294f8fc | 86%, 100%, 100% | 2.1, 2.4, 2.2 | 11.7, 4.7, 3.8 |

Rounds then take 0.8 to 1.0 s on 27 to 29 cores. Reaching p99 under 2.5 s on one machine needs a disk of
over 2 GB/s, and about half of this latency.

## What failed on real machines

- After a host restarted, connects timed out while reading was paused. uvloop then closes the stream without
  marking it as closing, `resume_reading` raised, and the connections after it stayed paused.
- On a host whose ephemeral ports are 16384-32767, a second run found no 150 consecutive free ports.
  The automatic range now depends on the host's setting.
- Calls to a destroyed host can stay pending in Ray, so the runner also watches the host list. With one of
  three hosts destroyed, a 30 s run acknowledged everything, ended after 85 s and was `inconclusive`.

## Second pass, after the compiled state machine

The targets became 3.2 cores for 150 nodes and 26 for 1,000. Neither is met. The profile is still flat: Ed25519 12 to 17%,
the QC 10 to 13%, execution 10%, hashing and decoding the payload 11%, syncs 7%, the vote 6%. It comes from a `SIGPROF`
sampler in each of 83 to 100 nodes. The shares below are from that sampler, not from paired runs.

| Change | Effect |
|---|---|
| Sync in the event loop when no output is pending | The loop, threads and syncs fell from 9.6 to 9.5%, in a total that fell by a tenth: within noise. The first pass measured 0.3 ms. |
| Log the received bytes, now that frames are canonical | Replaces an encoding and a hash that took 3.7% by one copy |
| A reused buffer for the canonical check | 2.0 to 1.3% |
| Prefix sums of public keys | Not measured alone; at most 3% at 1,000 nodes |
| Trim the heap only after growth | Not measured alone |
| OpenSSL's Ed25519, through `cryptography` | 170 µs against 62 µs: rejected |

Cores for 150 nodes, in alternating 60 s runs on one 8-core VM. Medians were 857 to 882 ms, against 879 to 914 ms.

| 99cec7e | Later commit |
|---|---|
| 4.02, 3.83, 4.08 | 0843679: 3.70, 3.50, 3.72 |
| 4.28, 4.29, 4.06 | 05133d3, which logs the received bytes: 3.82, 3.76, 3.42 |

At 1,000 nodes, about one in three first blocks of a view was nearly empty: the last QC forms about 300 ms into the round, and clients
then need a connection to the new leader. Letting that leader connect to its peers earlier did not help. It now also waits 100 ms
after its entry, and p99 is 1.3 to 1.5 s. The load process also compiled its kernels after time zero, which showed as 5 s of
latency in a host's first run.

**The slow memory growth is no leak.** Over 30 minutes on 10 nodes, one node's private memory peaked at 67, 71, 71 and 74 MB in the
first four 3-minute periods, and then at 73 to 75 MB. Its count of live objects stayed within 3%. The rare keys of the Zipf
distribution keep arriving for minutes, and the snapshot interval and the retained blocks grow with the state; the
allocator then keeps the highest peak. This was not repeated for 30 minutes on 1,000 nodes.

## The final node code

### 1,000 nodes for 30 minutes

One run of `benchmarks/live_scale.py all-restarted-30-minutes --no-control` at 3c11862, on twelve 8-core VMs and an 8-core runner. All nodes
lose their unsynced writes at 1,500 s and restart at 1,505 s. *Outside the restart* excludes the commands scheduled from 1,498 to 1,530 s.

| Measure | Value |
|---|---|
| Acknowledged | All 35,994,808 commands |
| Promises | Eight pass; the replay was not run |
| Cores used by nodes | 30.9 |
| Latency p50, p99, p99.9 outside the restart, ms | 878, 1,421, 1,718 |
| The same over the whole run, ms | 880, 1,925, 12,740 |
| After the restart: first commit; backlog drained; [recovery](mass-restart.md#problem), s | 7.6; 10.9; 12 |
| Memory per node (PSS) on the fullest host, at 300; 900; 1,500 s, MB | 83; 89; 90 |
| The same after the restart, MB | A peak of 95, then 93 |
| Peak disk per node, MB | 52 |
| Retained evidence; time of the whole command | 1.3 GB; 2,102 s |

Memory is nearly flat: the mean over all hosts rose by 0.7 MB from the seventh period of 150 s to the tenth. No host was saturated, and only
two views failed. Without a control, the verdict's liveness and recovery are `not_checked`.

### 150 nodes

The first three 60 s runs of `benchmarks/live_cluster.py` at 3c11862, on one 8-core VM, used 5.02, 4.90 and 4.73 cores, with medians of 937 to 957 ms and
a p99 of 2.0 to 3.0 s. That looked like a regression, so we alternated with the previous release on the same VM:

| | 66a7e1c | 3c11862 |
|---|---|---|
| Cores used by nodes | 4.58, 5.04, 5.14 | 4.86, 5.08, 4.95 |
| Latency p50, ms | 937, 972, 981 | 949, 971, 962 |
| Latency p99, ms | 2,218, 1,889, 1,902 | 1,881, 2,556, 2,530 |

The cores and the medians are equal within their ranges, so the host explains them, and the target of 3.2 cores is not met. In both versions, the p99 comes
from a spike every 10 s above a level of 1.1 s; we did not isolate its cause. It was higher at 3c11862 in two of three pairs, which decides nothing.

## What would close the gaps

- Batch verification of the 16 Ed25519 signatures. We found no maintained binding that has it.
- Fewer, longer runs, as measured above.

## Third pass

The target was 0.7 times the CPU of 3562ee88 at 150 nodes. It is not met. The VM had a load average of 30 to 90, and
every alternating pair of 150-node runs had a saturated run, at 15 to 40 ms per node-round. So the figures below come from
small clusters that ran at the same time. Such pairs agree within about 2%.

| Version | Nodes | ms per node-round | 3562ee88 beside it |
|---|---|---|---|
| Before this pass | 40 | 17.8 | 16.9 |
| With the changes that were kept | 24 | 15.3, 14.9, 15.7 | 15.8, 14.9, 15.8 |
| With Ed25519 tables too (fb089874 and later) | 24 | 14.2, 14.1, 14.5 | 15.8, 15.6, 16.1 |

By `perf`, a node of 40 spent 35% in the interpreter, 18% in the kernel, 14% in BLS, 13% in Ed25519, 7% in libc and 6%
in BLAKE3. The kernel, the signatures, the copies and the hashes are 58% of today's time. To reach 0.7, the rest would
have to shrink to a fifth.

A round executes only about 60,000 bytecodes, but in 700 functions. The loops over requests take about 40 ns per
bytecode, and the code that runs once per round over 100 ns.

| Change | Effect | Decision |
|---|---|---|
| Log the received proposal without two copies | They were 0.3 ms in the profile | Kept |
| Import the IDNA codec in the fork server; cache the loopback test | 0.1 ms each in the profiles of 150 nodes | Kept |
| Ed25519 with a table of multiples per key, in a kernel | 32 µs against 100 µs; 9% of a node's CPU | Removed: it is a second implementation of libsodium's verification, and does not reach the target either. It is in fb089874. |
| Tables of 1 MiB instead of 128 KiB | 28 µs against 32 µs | Rejected |
| Collapse the inherited heap into huge pages | 15.83 against 15.81 ms, and 12 MB more per node; an earlier pair gained 4% | Rejected |
| The same with `PYTHONMALLOC=malloc`; glibc's huge-page tunable | 16.57 and 16.03 against 15.81 ms | Rejected |
| Pin each node to a core | The cluster fell behind on the busy host | Rejected |
| Read the 13,000 cache lines of the hot functions at each wake-up | 15.18 against 14.84 ms | Rejected |

The wrong guess was that misses of the TLB and of the data cache explain the slow interpreter. The last four rows would
have helped then. Instruction caches and branch predictors remain as suspects, and this VM has no counters for them.

Not built, with estimates from the profile: one kernel call for all requests of a block (0.2 ms), hashing all requests
in parallel lanes (0.6 ms), and a pairing with precomputed lines, which no maintained binding offers.
