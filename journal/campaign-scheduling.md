# Campaign scheduling

## Problem

A night has 400 experiments whose costs differ about fourfold, which share controls, and which must
survive killed processes, lost hosts and a full disk with nobody watching.

## The unit of work

| Option | Decision |
|---|---|
| One task per experiment | Not built. The night would run 400 controls instead of 100, and a lost task would lose two runs and a replay. |
| A pool of long-lived workers | Not built. One killed worker breaks a `ProcessPoolExecutor`, a timeout cannot end one task, and a replay must run in a new process anyway. |
| A graph of runs, replays and verdicts, each in a new process | Chosen. The same worker process runs under Ray, so there is one code path. |

The price is that each verdict checks its control again. With 31 nodes and 1,800 s, a verdict over
both runs took 7.1 CPU-s, against 29 and 35 CPU-s for the runs. Caching the control's checks would
save at most half of that in three verdicts of four. It was not done, because it needs a stored
format for the checkers' intermediate results.

A job that does not fit blocks the queue. Backfilling would use more cores, but single-core sim jobs
would then starve a live run that needs many.

## Cost estimates

Fault-free sim runs of 200 s with the `good` advisor, on a 32-core VM at a load average above 100,
before the simulator's speed work:

| Nodes | Commands/s | Run, CPU-s | Peak RSS, MB | Checks of one run, CPU-s | Bytes |
|---|---|---|---|---|---|
| 31 | 2,000 | 3.6 | 118 | 0.8 | 592,212 |
| 31 | 20,000 | 4.4 | 146 | 1.4 | 594,669 |
| 150 | 20,000 | 6.6 | 183 | 1.3 | 732,170 |
| 1,000 | 20,000 | 24.5 | 213 | 1.5 | 1,699,961 |

That is 5 ms per round, 42 µs per node-round and 0.22 µs per command. The first guess had no
per-round term and 1 µs per command: it predicted 10 s for runs that took 29 to 35 s. Memory is
estimated generously on purpose. The live coefficients are rough: they rest on the demo's 4-node run
(3.0 CPU-s in the nodes, 50 MB resident per node, 824 kB retained for 20 s at 5,000 commands/s).

The time left is extrapolated from the completed share of the estimated work, so a uniform error
cancels. Even with the first guess, a campaign of 10 min 58 s predicted 11 min 54 s after 10 s.

## Fixed costs of a job

A night has about 1,000 jobs and a budget of 19,200 core-seconds, so each second per job is 5% of it. A second in which the campaign's
own process works alone costs 32.

| Change | Before | After |
|---|---|---|
| Jobs are forked from a server that has the imports and the kernels. CPU time of a 30-minute verdict job: | 0.58 s for its imports alone | 0.25 s in all, half of it the import of Polars |
| The heat map is built with NumPy. Report of 400 experiments: | 10.6 and 11.9 s | 5.8 s |
| The report's payloads are built by a process pool, here on four cores. The page is identical. | 5.8 s | 4.6 s |
| A control starts with its longest advised run. By its own lower cost it would start last, and its replicates would extend the night. | not measured | |

The fork server is the live cluster's. The standard library's `forkserver` would import the caller's main module again, so a script that calls
`run_campaign` would need a guard. Each job kind has its own server, because a replay with its run's hash seed could not find a dependence on
the order of a set. A killed server costs each of its jobs one retry. Polars is not preloaded, because its thread pool does not survive a fork.
Ray tasks and the control of `gact run` still start a new interpreter. Planning, trying the advisors and the result tables take 2.7 s together.

## Estimates for the compiled simulator

Three coefficients could not describe it: sessions, regions, faults and start-up each matter. `campaign/costs.py` has linear models of about twenty
quantities, which `benchmarks/estimates.py` fits by non-negative least squares to random variations of the night's arms (10 to 1,800 s, 4 to
3,000 nodes). Each row below tests the previous fit on new jobs, while the simulator was changing and the load average was 20 to 45:

| New jobs | Simulation time | Check time | Memory | Disk |
|---|---|---|---|---|
| 48: the ratio of the totals; jobs within 30% | 1.08; 34 | 1.13; 40 | 1.17; 37 | 1.24 (the format had changed); 43 |
| 24 | 1.10; 15 | 1.15; 17 | 1.04; 22 | 1.00; 24 |

The same code takes up to 1.7 times as long on a busy machine as on a quieter one, so no fixed coefficient holds within 30%. The dry run
therefore measures short pilots at the campaign's concurrency, which also time an external advisor:

| Campaign | Estimated | Actual | The dry run |
|---|---|---|---|
| 6 experiments of 40 s, two with a Python advisor, one worker | 22 s, 4.6 MB | 21.6 s, 4.3 MB | 9 s |
| An advisor with 2 s of setup and 20 ms per call | 32 s, 4.6 MB | 36.0 s, 4.3 MB | 18 s |
| 6 experiments of 900 s with faults, one with a command advisor, four workers | 64 s, 30.9 MB | 68.0 s, 31.6 MB | 5 s |

Wrong guess: the fit charged 2.9 MB of memory to each round of a timeout flood. The memory was in the orphan pools of silent nodes, which only the same
scenario has. That was fixed, and the term removed.

## What failed

- **A defective host would take every retry.** A host with other code fails within a second, so it
  is always the one with a free core. A retry now excludes the hosts that the job has failed on.
- **The host-loss test did not reach its case, twice.** First the host was removed before its task
  had started, and Ray rescheduled silently. Then only the raylet was killed, and the short task
  finished regardless. The test now waits for the task, and asserts that retries happened.
- **On real machines, a destroyed host hung the campaign.** Ray declared the host dead, but its
  tasks never completed: a destroyed machine closes no connection, while a killed process on loopback
  does. The campaign now assigns each task to a host itself, and fails the attempt when that host is
  no longer alive. The test stops the host's processes with SIGSTOP instead of killing them.
  Repeated on four 8-core workers with one destroyed after 16 s: its eight jobs were retried, and all
  26 experiments of `examples/guard-study.toml` (900 s each) finished in 184 s.
- **`ray.init("local")` was removed as an address.** Ray's source shows that a head queries cloud
  metadata addresses at start, so gact only joins clusters that the user has started.
- **`ray.init` replaces the SIGTERM handler**, which skipped the clean-up. It is restored.

## A real full disk

Twelve experiments and one invalid entry on a 30 MB tmpfs, which was filled after the third verdict:
exit status 3 with a message. After space was freed, the same command ran the other nine, and left
the first three verdict files untouched.

## The rules at bfa1273

Jobs start in this order, as long as their estimated cores, memory and disk fit:

1. Verdicts.
2. The pairs that a verdict has requested.
3. Other runs and replays, the longest estimated chain first.
4. Second attempts of jobs on slow hosts.
5. Further pairs of an undecided sim experiment. They yield their cores to any other job, and those that the verdict does not use are deleted.

The limits of the process's control group and of its ancestors apply, as containers and Slurm set them.
`--workers N` sets the number of concurrent jobs. A live run reserves its cores, with headroom, whatever N is,
and runs alone if it needs the whole machine. Sim results do not depend on the schedule.

The files of each external advisor are copied to `advisors/` at the start, and every job runs that copy.
Each distinct advisor is then started once as a trial, which also measures its memory after its setup.

A dry run prints the estimated time, the memory of the largest job, and the disk space for results and temporary files.
It omits replicate pairs. The estimates come from models of the specification, which `python benchmarks/estimates.py FILE` fits and tests.
For sim jobs, the dry run also executes *pilots*: fault-free runs of at most 200 rounds, as many at once as the campaign would run.
They measure this machine's speed, and the setup and call times of each external advisor, which therefore receives observations.
With `--ray`, the hosts are assumed to be as fast as this machine.

A running campaign shows as its time left the remaining work per core or the longest remaining chain of jobs, whichever is longer,
at the speed measured so far. A pair counts once it is requested.

| Event | Result |
|---|---|
| An experiment is invalid, or its results cannot fit on the disk | It becomes an error row, and the others run. You may correct it and resume. |
| An external advisor does not start | Its experiments are error rows, and the exit status is 3. A resumed campaign tries it again, and you may correct it first. |
| An external advisor dies or hangs in a run | That is the result: a dimension without harm is `inconclusive`, and `--fail-on harm` exits with 3. |
| A worker or an advisor's supervisor dies, a job times out, or its host is lost | The job is retried. After the last retry its experiments are error rows, which a resumed campaign tries again. |
| All processes are suspended | No timeout counts that time. After more than 5 s, a live run or one with a measured advisor latency is retried. |
| A promise fails, or advice does harm | That is the result. It is never retried. |
| The runner is killed, or the power fails | The workers stop. A job counts as finished only once it is synced and renamed into place. |
| The disk fills | The jobs that still fit run, and the campaign ends with status 3. |
| A derived file is damaged, such as a verdict or a time series | The report omits it, and a resumed campaign rebuilds it. |
| A run that a pending verdict needs is damaged | It is renamed to `NAME.damaged-*` and repeated. |
| A second runner uses the directory | It is refused. |

## The rules at a10a56b5

Each run, replay and verdict is a *job* in its own process. Experiments that differ only in their advisor, or in how the
guard judges hints, share one control. Jobs start while their estimated cores, memory and disk fit the machine or its
container, and simulated results do not depend on the schedule. A job that dies or exceeds `timeout_s` (15 minutes plus
30 times its estimate) is retried `retry_count` (2) times. After that, its experiment is an error row, like an invalid
one, and the others continue. A failed promise or a harm is a result, and is never retried. `timeout_s` starts after
gact's code is loaded or compiled. The process that does so is replaced if it is suspended for 5 s or hangs for 15
minutes, and it does not wait for the compilation of a suspended command.

After any interruption, even a power loss, the same command resumes and rebuilds damaged files. It refuses if a
specification, an advisor's model, one of its variables or gact itself has changed, so do not upgrade during a campaign.
An advised run that has a verdict is never repeated: controls can be added after its traces were deleted, as long as its
`manifest.json` and `summary.json.zst` remain. A finished campaign deletes its own replicate runs that no verdict uses,
unless `replicates/` is a symbolic link. A damaged live control cannot be rebuilt, so it runs again. Finished verdicts
keep their results, and `gact check` and `gact replay` then verify the new run, with a note from `check`. A resumption
verifies the runs of finished experiments too. If the evidence of an advised run is damaged, it names the file and exits
with 1: delete the file to keep the verdict, or the experiment's directory to repeat it. The same holds for a run that
was exchanged for another one. A larger `replay_fraction` adds replays, and with `--no-control`, an experiment that
already has its control keeps it.

A damaged `verdict.json` is rebuilt from the summaries of its runs, including the replicate pairs. The experiment is an
error row if an advised run or a live control has neither its summary nor its evidence, or if that control has been
repeated. Delete the file then to decide on new runs. Campaigns may share a linked `replicates/`, even on another file
system: they reuse each other's runs only if these are simulations without an external advisor, by the same code of
gact. The name of any other run ends in a digest of the run that it replicates, so only its campaign and copies of that
campaign use it.
