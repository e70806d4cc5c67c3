# The trend, the gate and pruning

## Problem

Over ten nights, `gact compare` printed 127 lines about "variant 1" to "variant 10", and exited with 0 after a regression.
`--fail-on harm` passed a model whose hints were never applied.

## What a trend reads

100 nights have 40,000 verdicts, too many to decode within the target of 10 s.

| Source | Result |
|---|---|
| `findings.parquet` and `effects.parquet` | They lack each seed's value, which a paired test needs, and are stale while a campaign runs. |
| A cached summary, keyed by file times | Any copy invalidates it. |
| A cached summary, keyed by file sizes | A repeated experiment can have the same size, and would keep its old verdict. |
| **A cached summary, keyed by each verdict's last 128 bytes** | Chosen. They hold the verdict's checksum. |

With synthetic summaries of 100 nights, 40 findings and 400 verdict files each, `gact trend` took 9.3 s on a host with a load
of 50 on 32 cores, and its page of 1.9 MB opened in 1.1 s. The page has no script: its 440 charts are four SVG paths each.
With 100 copies of a real campaign of 400 short experiments and a load of 24, it took 4.9 to 5.6 s, and the page opened in 0.6 s.
Nights without a summary are read in parallel, once.

## What a regression is

`gact compare` lists effects at 95% each. A night has 400 such tests, so a gate on them would fail almost every night. The
gate divides one probability among a night's tests. At 2%, 4 of 99 nights of pure noise failed; it is now 1%. The cost is power:
with three seeds, only a steady change is confirmed. A harm needs no such test, because its verdict has one.

A night is compared with the one before it, so the gate fails once for a lasting regression, and `--fail-on harm` keeps
failing. A slow drift below 5% a night needs `gact compare` against a fixed night.

The minimum share of advised time belongs to the gate and not to the verdict. The night's `malformed` and `silent` advisors
are never in force by design, and their `unharmed` is a result about the guard.

## Pruning

A pooled harm rests on experiments that are each `unharmed`, so pruning by experiment would delete its evidence. An experiment
is pruned only with its whole finding, and a control only with all experiments that the plan gives it.

`gact check` first took pruned traces for lost evidence. Accepting any missing trace would hide a real loss, so pruning marks a run
before it deletes a file.
