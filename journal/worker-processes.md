# One way to manage child processes

## Problem

Parallel work started its processes in six ways: the campaign's forked workers, a spawned worker for Ray tasks and for the control of `gact run`,
`multiprocessing.Pool` in `explore` and for explanations, and a `ProcessPoolExecutor` each in `export`, the report and the live replay.
Each handled a killed worker differently. `Pool` replaces the process and loses its task, so `explore` hung and an explanation waited for its
135 s timeout. Only some of them ended their workers with a killed parent.

## Options

The requirements: a killed worker fails one task, a task can be stopped and has a timeout, its descendants end with it, progress comes back,
and workers inherit loaded kernels. None of the libraries below was benchmarked; they were judged by those requirements.

| Option | Decision |
|---|---|
| `ProcessPoolExecutor` | One killed worker breaks the pool, and a running task cannot be stopped. |
| `multiprocessing.Process` with the `forkserver` context | It imports the caller's main module again, so a script that calls `run_campaign` would need a guard. It has one server, and a replay needs other hash seeds than its run. |
| A third-party pool on those contexts | It inherits both limits, and the live cluster would still need its fork server. |
| Ray on one machine too | It is optional, and starts several daemons. |
| A pool over the live cluster's fork server | Chosen: `runtime/workers/`. A task is a pickled function, and its result a standard `Future`. |

Two kinds of child remain outside the pool, because they are not tasks: the live nodes, which use the same fork server directly, and the advisor's sandbox.

## Details that mattered

- A result travels on the worker's own socket, not through the server. A killed server used to cost each of its jobs a retry, and now costs none.
- Ctrl-C took 40 s during the first compilation, because the stop request queued behind the server's preload. Closing the pool now kills a server that has no worker yet.
- Each worker has a temporary directory that the pool deletes, so a killed one leaves no files.
- `explore` reuses its workers, because its tasks are short and share caches. A campaign's jobs do not, so that memory returns after each.

## A failure of the host is no result

`time.monotonic` keeps running while a job scheduler suspends all processes. After 32 s the advisor had "not answered in 30 s", which was a permanent `inconclusive`.

| Option | Decision |
|---|---|
| Detect the suspension and retry every run | It discards hours of correct work in a sim campaign. It is used only where wall time matters: live runs, and a measured advisor latency. |
| A handler for SIGCONT | The cgroup freezer sends no signal. |
| A clock that counts at most 0.25 s between two readings | Chosen for all timeouts. The run continues, with the same result. |

The detector subtracts the process's CPU time from each gap, because a kernel or a compilation can hold the GIL for longer than the threshold.
A killed supervisor of the sandbox voids the run. A confined advisor cannot signal it, so it cannot escape a verdict that way.

## The advisor host

It was the last process with its own supervision: a shell that killed its process group when a pipe closed, and a protocol of lines on
standard input for the job, time zero and the stop. The fork server already had all three, so the host is now one of its jobs. A standing
cluster had a job that only waited for the shell and the host. It now runs the host itself, so `gact cluster up` also restarts a dead one.

The sandbox's supervisor stays separate, because it must be process 1 of the advisor's namespaces.
