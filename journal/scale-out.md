# Scaling a campaign out

## Problem

The night took 9.1 minutes on 96 cores and 5.6 on 384, where its CPU time needed 1.6. A saturated 4-core runner finished 2.3 experiments a second.
A lost host was noticed after a minute, and a slow one never.

Figures from VMs are from shared AMD EPYC machines whose traffic passes through tunnels that use their own cores. Their speeds differ by up to twice.
Each figure is one run unless it says otherwise.

## The unit that Ray schedules

| Option | Decision |
|---|---|
| A task per job, as before | Each job starts an interpreter and loads the kernels. A task reports no progress, so a slow host is invisible. |
| A streaming task per job | Not built. It has progress, at one message per core and second, and a fork server per core. |
| An actor per host | Chosen. It forks jobs as one machine does, and one poll a second gives all their progress and shows that the host answers. |

Ray provides the membership, the actors, cancellation, and the transfers. The scheduler already had to choose hosts, and now accounts for their cores too,
so it preempts without a round trip. The cost is that Ray no longer arbitrates between two commands on one cluster.

## Bottlenecks, in the order in which they appeared

"Short runs" is `benchmarks/runner_cost.py`. "Large results" is 800 two-second runs whose advisor writes an 8 MB log, on 64 one-core VMs with a 4-core runner.

| # | Bottleneck | How it showed | Change | Its own gain |
|---|---|---|---|---|
| 1 | Verdicts on the runner, and storing in its loop | Short runs on one busy machine: 256 CPU-ms per experiment | Verdicts run on the hosts from the runs' summaries, and threads store | 28 CPU-ms. The two were not measured apart. |
| 2 | The report's charts | Short runs: 57 CPU-ms per experiment, twice the rest | The verdict's job stores them | 7 to 9 CPU-ms, on a VM; the report's own speed-ups are in that figure |
| 3 | Every archive stayed in memory | After 875 MB of the night's results, the runner had 950 MB of heap and 825 MB of object store | A callback was a bound method, which formed a cycle | 176 and 59 MB, 100 s into the night |
| 4 | The GIL among the storage threads | Short runs on VMs: 73 CPU-ms and 20 experiments a second, half of it system time | A list of files replaces `tarfile`, whose extraction filter resolves every path | 26 CPU-ms, and 56 a second. Four threads or sixteen made no difference. |
| 5 | Copying each result out of the object store | Large results: 61 s, with 83 CPU-ms per experiment | Large files are NumPy arrays, which Ray maps | 47 s and 71 CPU-ms. The first run also warmed the hosts. |
| 6 | Fresh pages for the page cache | Large results: 34 s of system time | Evict evidence once it is synced | 18 s. The runner's whole host fell from 152 to 133 CPU-ms per experiment, and the wall time stayed. |

What remains on the runner's host is mostly the network and the disk.

Wrong guess for 4: `top -H` showed the main thread at 100%, so the scheduler's loop was searched for quadratic work. That row was the sum of all threads.

## Grouping syncs

Storing one run of ten files on a 2-core VM, in runs per second:

| Method | Uncapped disk | 500 operations a second |
|---|---|---|
| One thread, `fsync` for each file | 58 | 11 |
| 4; 16; 48 threads, whose syncs share the journal's commits | 100; 91; 83 | 14; 25; 29 |
| 16 threads, starting the write-back of all files first | 99 | 24 |
| 16 threads, `syncfs` before and after the rename | 138 | 50 |

Sixteen threads were chosen. `syncfs` is faster, but it waits for every other writer on the file system. When more results wait for the disk than jobs run, no new job starts.

## The chain

A screened experiment was a chain of run, verdict, pair, verdict, and so on, and its first verdict also waited for the replay.
The first screening now runs beside the replay, and idle cores start all pairs at once. Such a pair is preempted by any other job, the highest index first.
All runs of pairs lie outside the experiment's directory, and the verdict links only those that it used, so the directory does not depend on the schedule.
Twelve experiments with 50 pairs gave equal verdicts with 1 and 32 workers, and after two kills of the runner.

## Slow and silent hosts

A host's slowdown is the time that its jobs took in the last seconds, over the estimate of the progress that they made.
A job's own average rate was rejected on paper: if its host slows tenfold halfway, that average needs one and a half runs to show it. A job's recent rate was rejected too,
because its checks report no progress.

- **Second attempts only on idle cores were too late.** In the first night with faults, a host was slowed 300 s in. Its jobs were among the longest, and waited
  until the queue was empty, so the night ended 207 s after that. They are now replaced at once if they would outlast the campaign. The same attempts made the time left read 10 minutes instead of 4.
- **A retry returned to the defective host**, because the only other one was still starting its actor. A retry now waits for a host on which the job has not failed, and otherwise for 3 s.
- **A host that Ray declared dead looked alive for a moment**, because its failed poll counted as an answer. It now counts only if Ray still lists the host afterwards.

The loser of two deterministic attempts is not cancelled, only preemptible, so that digests are really compared.

## Results on VMs

Workers had 8 cores each, and the runner 4 that ran no jobs. Times are those of the whole command, with the kernels compiled beforehand.
The limit is 1.15 times the larger of the jobs' time per core and twice the longest run, plus 20 s. *Busy* is the workers' CPU share from the command's start until the last screening run began.

| Code | Campaign | Cores | Time, s | Limit, s | Busy | Runner's process; its host, CPU-ms per experiment |
|---|---|---|---|---|---|---|
| `c42c205`, before 3 to 6 and the faster simulator | The night | 96 | 557 | 571 | 99% | 221; 628 |
| `9f26bcb` | The night | 96 | 339 | 350 | 98% | 167; 531 |
| `9f26bcb` | The night | 384 | 193 | 314 | 87% | 156; 507 |
| `9f26bcb` | The night; after 25 s one host is destroyed, one frozen and one ten times slower | 384 | 235 | | 89% | 171; 582 |
| `9f26bcb` | The night with four times the seeds | 512 | 295 | | 94% | 117; 363 |

At `9f26bcb`, all 400 verdicts and all 588 trace digests of the night are equal in those four campaigns. On 384 cores the chain decides:
the queue was empty after 47 s, and the longest run took about 128 s. The three faults cost 43 s.

With `c42c205` and change 3, on 96 cores, the runner lost power after 130 s and resumed. Then a host was destroyed, one joined, one was frozen and one was slowed tenfold.
The 35 verdicts that had been reported were all still there. Each of the 400 experiments was reported once, and its verdict and all 574 digests equal the undisturbed night's.

**The runner does not reach 1,000 cores on these VMs.** In the largest campaign an experiment cost 65 core-seconds, and each further one about 320 CPU-ms of the runner's host.
Its four cores would saturate near 12 experiments a second, or 750 cores. In one sample, the runner's process had 77% of a core, Ray's daemons 70%, and the VM's tunnel and agent 80%.
The large-results test, on another VM, reached about 24 a second. Most of that cost follows the 8 MB per experiment, so the next step would be to let hosts write to shared storage.

## The night with the final simulator

Two runs on different sets of twelve workers, with the same runner size and warm kernels as above. The limits use the workers' CPU time in jobs and in the kernel.

| Code | Time, s | Before the first job; jobs; report, s | CPU time per core, s | Longest run, s | Limit, s | Retained, GB |
|---|---|---|---|---|---|---|
| `3c11862`, with the set-up error below | 265 | 34; 221; 10 | 206 | 86 | 257 | 4.0 |
| `376b78b` | 281 | 6; 265; 10 | 233 | 101 | 288 | 3.2 |

Both finished 400 experiments, 20 replays and 13 replicate pairs, without a retry. Safety and liveness were `unharmed` in all, and recovery in the 360 that check it.
Their trace digests, statuses and replicate counts are equal: in both, this prints `94086fce7158ce49dcf41c165a31f406e6b94b1e5fd9b1a720c97355d4dc3fcd`.

```python
columns = ["id", "trace_digest", "safety", "liveness", "recovery", "replicate_count"]
table = polars.read_parquet("results.parquet").sort("id").select(columns)
print(hashlib.sha256(table.write_csv().encode()).hexdigest())
```

The first run misses its limit, because its dependencies were in a directory that a `.pth` file named. That counts as an editable installation, so about 0.8 GB of libraries
were scanned and copied with the Python advisor. The second had them in `site-packages`. We expected it to be 28 s faster, but the same runs took 12% more CPU time on its hosts,
and the replicate pairs of its last two experiments ended 27 s after all other verdicts.

## Estimates

Spill files were estimated as nothing. A linear fit cannot describe their thresholds, so `campaign/spill.py` follows the mechanism: the read results since the last snapshot,
one snapshot per group of stopped nodes, and files that are deleted only as a whole. Of 15 runs that spilled 76 to 1,237 MB, 12 were within 30%. A state of 4 MB with 90% reads was 30% low,
and two runs with 12 and 15 staggered crashes were 50 to 60% high. Eleven of the 15 informed the model.

The linear models were refitted to 96 jobs after the simulator's speed work, at a load average of 60. Within 30% of the fit are 73 simulation times,
81 check times, 91 memory peaks and all 96 sizes. The previous coefficients had 25, 36, 72 and 69. These counts are of the fitted jobs, not of new ones.

A week of per-second rates in 200 experiments now takes two plan files of 4 MB instead of 513 MB, and 294 MB in the runner instead of 2 GB.
Each run still embeds the data, so that it replays alone. The estimate was 1.8 GB for 1.77 GB.

## The rules at a10a56b5

The runner sends its values of `advisor.environment` with each run, except for `HOME`, `TMPDIR`, `XDG_CACHE_HOME`,
`PATH`, `PYTHONPATH` and `LD_LIBRARY_PATH`. They are encrypted for the receiving host, where a holder of the token can
read them. A variable that it lacks has the value of that host's `ray start`. No other variable leaves the runner, so
list those that the model reads even with `sandbox = false`. A live run's advisor runs on the runner, with the runner's
values.

The jobs of a slow or silent host get a second attempt elsewhere, unless their advisor has a network, no sandbox or a
measured latency. If two attempts with a built-in advisor differ, the campaign exits with 1 until you delete
`logs/JOB.mismatch`. If the head or the runner is lost, restart it and resume. A command exits with 3 once the head has
been silent for 45 s, or if it cannot connect within a minute. If no host can run a job, a command warns after 20 s, and
exits with 3 after 15 minutes; add a host and resume. A job whose host lacks an input, such as a file below
`advisor.read_paths`, is retried on other hosts, up to `retry_count` times.
