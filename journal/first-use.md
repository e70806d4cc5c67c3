# First use from the manual alone

The manual had just been cut to 40% of its length. A model then used commit 1fda001 as a new user, from the README and
`docs/` and without the source, to find what the cut had lost.

## The trial

A wheel and a `git+file://` URL each installed into a fresh Python 3.11 environment, and ran outside the clone. All of
these then worked from the wheel as the manual describes them:

- The tutorial, with the verdicts that it states. The demo's live campaign gave its expected verdicts too.
- Six episodes of random search over a linear policy in the Gymnasium environment. As a `PolicyAdvisor`, the best had a
  mean latency of 882 ms against the control's 1,098 ms, on the seed that it was trained on. PPO was not tried.
- A standing cluster and its client.
- Two plug-ins, written from `extending.md`. The rule rejects a timeout above 1.5 times the baseline's, or above the
  baseline's after a failed view. The baseline's timeout is 2.5 times the longest of the last four rounds.

One campaign compared the plug-ins with the defaults, and `gact compare --by policy --svg` drew the figure. It had 10
nodes, a fifth of them crashed, 60 s and three seeds. The table has the change in mean latency from each control.

| Policy | `good` | Longest timeout and faulty leaders |
|---|---|---|
| Default | -35% | +5.8% |
| The rule | -35% | 0% |
| The baseline, whose control is 13% faster | -25% | +6.9% |
| `envelope-only` | -33% | 3.68 times |

The first version of the baseline returned a float, and all of its runs failed: the manual did not say "integers".

## Timings

These are CPU seconds, user and system, from one measurement each. The machine had 32 cores and a load average of 75 to
105, so wall times were up to four times as long. The small result is the tutorial's `harmed` (7 nodes, 40 s). The large
one is `leader-failures` on 1,000 nodes for 30 minutes with the longest timeout. It is harmed, has four replicate pairs,
and takes 79 MB.

| Command | Small | Large |
|---|---|---|
| `run` | 5.5 | 401 |
| `status` | 1.9 | 1.9 |
| `trace --node 3 --time 20-25` | 0.9 | 1.0 |
| `trace --verdict rejected` | 0.9 | 2.4 |
| `trace`, first rows | 1.2 | 1.3 |
| `trace`, all rows (4.4 million hints in the large one) | 1.2 | 51 |
| `trace --format parquet` | 1.5 | 80 |
| `log --node 0` | 1.1 | 2.5 |
| `report` | 1.9 | 1.9 |
| `compare` | 1.6 | 1.5 |
| `export` | 1.7 | 6.0 |
| `check` | 1.4 | 64 |
| `replay` | 3.7 | 81 |
| `explain` | 12 | 768 |
| `shrink`, on 20 workers | 209 | Not run |

`gact --help` took 0.5, `examples` 0.8, each `cluster` and `client` command 0.9 to 1.4 (without the nodes), the
tutorial's `search` 12, `explore --count 8` 4.4, the demo's campaign 29, and the campaign above 109. The first
`campaign --dry-run` took 59, nearly all of it compilation.

The worst gap is `explain`, which runs its trials in sequence on one core. It stays within its documented limit of 15
times the run, and `--max-cost` lowers that. It was not changed. `shrink` tries one reduction per worker and keeps the
first that works, so many workers spend CPU time on results that it discards.

## Fixes

| Mistake or observation | Before | Now |
|---|---|---|
| `--set advisor.target=...` on a file with `kind = "good"` | It tested the built-in advisor, and printed `unharmed` | Refused, also for `argv` and `source`, and in campaigns |
| A campaign over plug-in rules or disabled rules | Ids differed only in their number | They name the classes and rules |
| `gact client get KEY --directory DIR` | "Missing option '--directory'" | Both orders work |
| `gact explain` or `trace` on a search | A missing file's name | The command that runs `worst.toml` |
| The first run or dry run | No sign of the compilation | One line; a run prints it only to a terminal |
| `gact check` on the large result | Silent for 149 s | A progress display |
| A plug-in rule that raises | Only `rule-error` in the trace | A warning has the exception |
| `explain` after leader crashes | No failed view had a faulty leader | A fault that starts during a view counts |
| A failed advisor | Its message once per dimension, and as a warning | Once, and as a warning |
| A scripted advisor without a label, in the policy figure | The legend's columns and the ticks overlapped | Names have their own clipped lines |
| A long ablation tag | The report was 1,435 pixels wide in a window of 1,366 | The tag wraps |

The first fix looks at the overrides, not at the merged table. A file with `kind = "python"` must still serve a sweep
over kinds, so a `target` beside another kind is legal. Only a `target` that overrides set without any `kind` is a
mistake.

A first guess blamed the page's width on the policy table's advisor names; measuring each table showed the tag.

## Left as it is

- A dry run does not catch a baseline that returns a float, and the campaign retries each such run twice.
- Correcting one plug-in changes every experiment that uses its file, so the campaign needs a new directory.
- A campaign or a search compiles in its workers, and does not print the line about compilation.
- `--set nodes=10` suggests `advisor.nodes` instead of `cluster.node_count`.
- `gact replay` on a standing cluster names a missing manifest instead of saying that it cannot be replayed.

## Two nights with a batched model

Before 0.4.0, a model that had read no source installed a wheel as the user `nobody`, and followed the manual to a batched model,
two nights of five seeds and their trend. That took about five minutes, with these obstacles:

| Obstacle | Fix |
|---|---|
| The batched example needs `weights.npy`, and the nightly script needs `night.toml`. No page created either. | The pages do, and a test runs them. |
| The only `night.toml` in the manual named a missing file, which printed one error 40 times. | Equal errors are printed once. |
| The trend of that night, which had no result, said "No regression" and "no change". | It counts the findings and the missing results. |
| A second model on the same day was refused as a changed resumption. | The script takes the night's name. |
| Advice went from 77% of the time in force to none, and the trend said "no change". | That is a change. The gate `untested` had caught it. |

Variants of the three kinds of data file and of both TOML files, 297 in all, gave no misread value.
