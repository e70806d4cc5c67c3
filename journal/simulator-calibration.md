# Calibrating the simulator

Target: the same verdicts as live, throughput within 10%, latency and recovery within 25%.
**Verdicts, throughput and median latency meet it. Recovery times of about a second or less do not.**

## Fitting

With a 400 ms round interval, pacing hides the costs. The calibration suite therefore sets the
interval to 1 ms, so that the block count measures the critical path of a round
(`python benchmarks/sim_against_live.py calibration`, blocks in 15 s):

| Nodes, commands/s | Live, load average 24 | Sim, guessed costs | Sim, first fit | Sim, final | Live, another VM, idle |
|---|---|---|---|---|---|
| 4, 1,000 | 1,392 | 893 | 1,848 | 1,561 | 1,327, 1,383, 1,415 |
| 4, 100,000 | 1,322 | 772 | 1,533 | 1,407 | 970, 1,205, 1,036 |
| 10, 20,000 | 1,215 | 836 | 1,600 | 1,467 | 1,172, 1,089, 1,065 |
| 22, 20,000 | 1,065 | 805 | 1,472 | 1,357 | 790, 861, 951 |

The fit used the first live column and these medians: Ed25519 sign 30 µs and verify 80 µs, BLS sign
698 µs, aggregate check 2,272 µs, 2 µs per aggregated share, fdatasync 0.34 ms for 4 kB and 0.85 ms
for 600 kB. The per-message costs and the fsync tail are estimates. The last column was measured
after the fit. It shows that a live round grows faster with the node count than the model's: 16 to
19 ms against 11 ms at 22 nodes.

Errors found on the way:

- The guessed disk (2 ms, 200 MB/s) and share cost (40 µs) were too slow.
- A leader paid for its own certificate twice: as a metered check and at the round entry.
- A submission cost one signature check per session, but the mempool checks every run.
- A restart was free. With 10 nodes and four restarts, catching up took 574 ms in live and 400 ms in
  the simulator on average, hence `cpu.restart_ms`.

## Validation

`python benchmarks/sim_against_live.py validation --match NAME` at `be86ec9`. Nine cases ran at the
same time on an otherwise idle 32-core VM, three times, each for 60 s at 20,000 commands/s. All 27
verdicts were equal, and throughput was within 0.3%. Cells are the live runs / the simulated run,
in ms. Bold values are outside the tolerance.

| Case | p50 | p99 | Mean of four recoveries |
|---|---|---|---|
| leader-crash-150 | 873, 851, 856 / 702 | 3,430, 2,906, 3,262 / 2,708 | **674, 539, 590** / 372 |
| wan-31 | 1,013, 1,011, 1,005 / 963 | 1,376, 1,364, 1,357 / 1,298 | |
| silent-31 | 746, 740, 755 / 665 | 2,257, 2,181, 2,218 / 2,124 | |
| partition-31 | 856, 849, 872 / 805 | 5,781, 5,852, 7,225 / 7,043 | **1,042, 1,080**, 1,634 / 1,365 |
| power-loss-16 | 4,529, 4,534, 4,497 / 4,081 | 10,791, 10,869, 10,801 / 10,393 | 6,013, 5,966, 5,961 / 5,751 |
| empty-disks-16 | 773, 726, 779 / 684 | 3,365, 3,104, 3,273 / 2,962 | **527, 589, 1,263** / 367 |
| slow-disks-16 | 1,181, 1,131, 1,154 / 1,089 | **2,989**, 2,551, 2,034 / 1,939 | |
| latency-16 | 1,778, 1,754, 1,746 / 1,623 | 2,544, 2,505, 2,505 / 2,312 | |
| starved-batches-16 | 46,198, 46,115, 46,253 / 46,115 | 72,226, 72,192, 72,817 / 72,443 | |

The simulator is optimistic. A restarted live node still catches up some 200 ms later; the cause was
not isolated. Live rounds are also about 2% longer, so a fault meets another leader or another phase
of a timeout, and one more view change adds about 600 ms to a mean of four. `cpu.restart_ms` was not
raised to match, because that would fit the model to its validation cases.

`steady-150` ran only on the busy development VM and missed both times: p50 980 / 676 ms at a load
average of about 100, then 850 / 676 ms with the live verdict `inconclusive`.

## Failed measurements

- The first version of the suite had one fault per case, and windows on the latency and slow-disk
  faults. Four of its eight cases missed on recovery, for example 75 / 195 ms for a fault that
  stalls nothing, which measures only the phase of the round. After seeing that, the suite was
  changed: stalling faults occur four times, and the other two last the whole run. The tolerances
  are unchanged.
- At a load average of about 100, six of ten cases agreed. Beside a full campaign none did, and
  every live run reported `inconclusive`. A higher process priority did not help.

## The rules at bfa1273

*Bulk replies* are fetched payloads, sync responses, snapshot offers and chunks, and read results of
at least 8 KiB. They use only the link time that other messages leave idle, so a round's messages
overtake them.

Submissions that clients send at one instant, and that reach a node within the jitter plus 1 ms, are
one input. It arrives with the last of them. Clients take no virtual time.

| Work | Virtual time |
|---|---|
| Receive a message; send one copy | `cpu.receive_us`; `cpu.send_us` |
| Receive a payload, a submission or a snapshot chunk | its size at `cpu.payload_mb_per_s`, plus `cpu.verify_us` per session of a block or per submitted request |
| Enter a round, time out, or receive one block by sync | `cpu.verify_aggregate_us` |
| Vote | `cpu.sign_share_us` + `cpu.sign_us` |
| Collect a vote or a timeout | `cpu.aggregate_share_us`, plus each check that the node makes to find or confirm invalid shares |
| Commit a block | `cpu.execute_command_us` per command |
| fsync | a draw from `disk.fsync_p50_ms`, `_p99_ms` and `_p999_ms`, plus the unsynced bytes at `disk.bandwidth_mb_per_s` |
| Restart | `cpu.restart_ms`, plus the commits that recovery repeats |

| Key of `hardware.host` | Meaning |
|---|---|
| `core_count` | All CPU work, restarts included, waits for one of these cores. |
| `cpu_time_factor` | It multiplies all CPU times, because processes that alternate on a core start with cold caches. |
| `bandwidth_mbit_per_s` | It limits the host's traffic in each direction. Messages within the host do not count. |
| `disk_bandwidth_mb_per_s` | It limits the nodes' log and checkpoint writes together. |
| `concurrent_fsync_count` | Further fsyncs wait for one of these to end. |
| `connect_us` | Each end spends this CPU time to replace a connection that a crash has closed. |

Cores and disks serve work in order of arrival, whereas an operating system interleaves it. In a
burst, the last node finishes at the same time either way, but the first ones finish earlier here.
A host's memory is not modelled.

## The rules at a10a56b5

A node is one thread, which an fsync blocks. It drops its input while it is over 10 s behind, and a paused node buffers
32 MiB.
