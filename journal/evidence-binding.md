# Binding a verdict to its evidence

## Problem

Only the trace had a digest. `gact replay` printed "identical" and then recomputed the verdict, so
swapped client records, a deleted control or an edited threshold silently replaced a harm with
`unharmed` or `not_checked`. A copy of the advised run passed as its control.

## Options

| Question | Options | Choice |
|---|---|---|
| Where the digests of the runs go | A separate index file; `verdict.json` | The verdict. It is replaced atomically, so no crash leaves it and its digests apart. |
| What a manifest's checksum covers | The decoded structs; the file's bytes; the JSON values with sorted keys | The JSON values. Structs gain fields in later versions, and bytes change with line endings. |
| What `replay` stores | A recomputed verdict; only its own promise | Its promise. A newer version would otherwise judge the experiment again as a side effect. |
| Whether changed evidence is stored as a failed replay | Yes, as before; no | No. A real difference is now permanent, whereas a file can be restored from a backup. |
| A verdict without digests | Add them at the first check; never rewrite it | Never rewrite it. New digests would vouch for files that may already have changed. |
| The stored source | A commit id; a wheel; a zip of the package | A zip, 0.6 MB and 0.13 s per output directory. A working tree may have uncommitted changes, and a zip on `PYTHONPATH` needs no package index if the requirements are the installed ones. |

The alternatives were rejected by argument, not built. Verifying a run of 150 nodes and 10 minutes takes
5 ms, so every verdict of a campaign verifies its shared control again.

## What was wrong at first

- The manifest built the current protocol constants itself. That made the checkers import the protocol
  through it, which the import rules forbid. The runtimes now pass them in.
- A campaign verified runs only when it resumed. A control that was damaged during the night would have
  been checked again and accepted by later verdicts, with its new digest.
- The first tests of replicate controls used a 25 s stall. So large a harm is decided without any
  replicate: of 13 timeouts from 3.5 to 15 s, only two needed one. The tests now search for such a
  timeout, so that they do not depend on the tuning of the noise model.

## Checking a shared run once

Each run's job stores a summary of its checks, 36 kB beside 1.9 MB of evidence at 150 nodes and 10
minutes. A verdict of that size cost 1.2 to 1.7 CPU-seconds with only `validity` cached (three runs), and
costs 0.6 to 0.9 with summaries (two runs), process start included. A run after a code change, which
invalidates both summaries, took 7.3. Verdict jobs therefore stay on the runner under Ray, and no run is
transferred for them.

A replicate is a job that the scheduler adds when a verdict requests it. Running it inside the verdict's
job would have needed locks to share it, and would have hidden a live run from the core accounting.
Replicates keep their whole evidence: with a summary alone, no later version could check them.

A dry run of 400 experiments with 500 MB of weights took 79 s when each experiment hashed them, and takes
3.4 s with one hash and a trial start (one run each, on a shared machine).

## The rules at bfa1273

| `gact check` finds | It does | Exit status |
|---|---|---|
| Evidence that differs from its digest, a missing run, or a control that has an advisor | Names each file, and changes nothing | 1 |
| A missing or damaged `verdict.json` or time series | Rebuilds it | 0 |
| A damaged `verdict.json` whose control is missing | Names both, and changes nothing | 1 |
| A verdict that this version would weaken, such as a harm that it no longer finds | Prints the new verdict and a note, and keeps the stored one | 0 |
| A verdict of an earlier release | Checks the promises again, prints them with the stored statuses and harms, and keeps the file | 0 |
| A read-only directory | Prints the verdict | 0 |

The exit status is also 1 if a promise failed in the stored or the recomputed verdict. `gact check` runs
no replicate pairs, so a tighter threshold can make a dimension `inconclusive`.

For 99cec7e:

- A run is judged by the protocol constants and the thresholds of its own version, and its `budget`
  promise is `not_checked`. The margins on mean latency and on the acknowledged share, which that version
  lacked, apply only with `--set verdict.mean_latency_factor=1.2 --set verdict.min_acknowledged_ratio=0.99`.
- That version stored a digest of the trace only. `gact check` notices changed client records if they
  break a promise or change the verdict's counts, and cannot notice an edited manifest.
- Replay needs that commit, and so does resuming an unfinished campaign.
