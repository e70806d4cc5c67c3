# Injecting faults into a campaign's jobs

**Problem.** Six bugs each turned a failed or stopped job into a clean result. Tests of single cases had missed them, so one
test takes the product of two findings, four connectors, four faults and six kinds of job: `tests/campaign/test_job_faults.py`.

| Fault | Injection | Why not otherwise |
|---|---|---|
| A killed worker | It kills itself after it has written its files. | A kill from outside needs timing, and mostly lands where nothing is written yet. |
| A killed advisor | The worker kills the process before a seeded call, in the run or in a fork. | A sandboxed model cannot record that it has already died once. |
| A deadline | It passes when the job ends, before its result is read. | A real one depends on the host's speed. |
| A full disk | `RLIMIT_FSIZE` in each attempt of the job. | A small file system needs root. This way does not fill the disk for the runner itself. |

Each case asserts that its fault was injected. That assertion failed in the first version: a loss of the whole run is confirmed
by pairs, so the campaign had no trials at all. Its thresholds now leave only the episode's loss.

A run of 14 s with its crash right after the advice took effect looked cheaper. Its differences were noisy, and needed
hundreds of forks: 131 CPU-s for a campaign, against 11 for a run of 30 s with a clear harm.
