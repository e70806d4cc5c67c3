# Plug-ins

**Problem.** A study of guard design needed a fork. A rule with state took nine files and then failed `envelope`, another baseline
failed `trace`, and a patch from outside was missing from the workers and the digests.

## Where the code lives

| Option | Result |
|---|---|
| A copy on disk, as for an advisor | Not built. An advisor runs on one host. A plug-in runs in every node, worker and checker, and each would need the copy staged and found. |
| The source text in the specification | Chosen, as for data files. Manifests, jobs, a standing cluster and the control's identity then have it with no further code. The price is a limit of 1 MiB, no data files, and no record of library versions. |

The modules stay outside `sys.modules`, because one worker of a campaign can run two versions of `lab.py`.

## Consent

A flag on each command would have to reach every path that ends in a run: replay, explain, a resumed campaign, a search. The loader
checks instead, and it is the only code that executes a plug-in. Reading a plug-in's file grants consent to that digest. It is stored
for later commands, and is in the environment for Ray's hosts.

## Purity

Calling twice finds a counter or a random draw only if it changes that very result. So the plug-in's attributes and globals are also
compared with their first values, every 16 rounds. A clock that rarely changes a result escapes both; `gact replay` then differs.

## Cost

One arm with the four example plug-ins, against one without, side by side at 0.12 of the night's length: 1.07 times in `steady` and
1.15 in `withheld-data` at 450 nodes, and 0.95 in `bursts` at 1,000. These are single runs on a busy machine. The example baseline
keeps eight samples instead of a moving mean, so that nodes' states merge again.

With the longest round as a plain fact and the rules checked again, at ad0ef93, two arms in turns on one core, one run each:

| Scenario, with `good` | Nodes | CPU ms per round without | With | Ratio |
|---|---|---|---|---|
| `steady` | 450 | 12.37 | 12.48 | 1.01 |
| `withheld-data` | 450 | 16.29 | 16.47 | 1.01 |
| `region-outages` | 450 | 12.70 | 13.59 | 1.07 |
| `bursts` | 1,000 | 21.68 | 23.96 | 1.11 |
| `steady` on `wan` with 30 ms of jitter and 0.2% loss | 1,000 | 22.49 | 25.44 | 1.13 |
| The same without loss, at 500 commands a second | 100 | 7.15 | 8.13 | 1.14 |
| `steady` at 500 commands a second | 7 | 5.19 | 5.27 | 1.02 |

The first checker of rules built a tuple for each evaluation, and cost 0.9 ms a round at 450 nodes. With one integer key it costs about 0.1.

## The built-in rules and baseline

At first they had interfaces of their own, because the rule on the timeout compares a local integer, and a plain value would split
the nodes into classes (`guard-step.md`). They are now classes with the plug-ins' methods, in the same tuples of the policy, and a
plug-in differs only by a wrapper that checks its calls. A test loads them as plug-ins, and every row of the trace is equal.

| Option for the longest recent round | Result |
|---|---|
| A method of `Facts` that compares it | Not built. `Facts` would hold a symbol for plug-ins too, and a rule could not keep its facts as state. |
| The guard passes it as the rule's state | Not built. The signature would be equal, but no plug-in could do the same. |
| A fact that is plain only if the policy has a plug-in | Chosen. Runs without plug-ins keep their speed, and the others pay for the classes. |

A baseline returned a tuple of the timeout and the batch limit. It now returns a dict, so it can set the congestion window as the
built-in one does, and a new hint field does not break it.

## Judging a rule's decisions

`envelope` ignored a plug-in's rules, so a guard that never called them passed. `Facts` now has only what the trace determines, and
the checker rebuilds it with its own arithmetic and calls the rules again, with consent. To find any difference in an argument, a
test's rule decides by a checksum of all that it has been given. A baseline cannot be judged so: its `default` is not traced.

## A metric's name

Results told a plug-in's metric by its capital letter, in a dict's `__missing__`. `dict.get` does not call that, so the ranking and
`gact explain` took such a metric for a promise, and `explain` could not measure it. The names now come from the specification.

## The rules at a10a56b5

Up to 1 MiB of plug-in code is embedded in the experiment as `plugins.sources`; libraries and data files are not, and
`__file__` is the original path. Plug-ins have no sandbox, and a command runs each plug-in file that its input names, so
read someone else's file first. Code that you have loaded is remembered in `~/.local/state/gact/trusted-plugins`. Other
code, as in someone else's results, and any file that lies in a result or that a result names, runs only if
`GACT_TRUST_PLUGINS` has the digest that the refusal prints. Without it, `gact check` stores nothing, a checker is
`not_checked`, and a metric makes liveness `inconclusive` at best. The `envelope` check evaluates trusted rules again.
For a baseline, the checks cover only its range, and `gact replay` recomputes its values.

The same variable admits a result's or a standing cluster's advisor that has `sandbox = false`, `allow_network` or
`gpu_count`. One that you have run is remembered too. Separate several digests by commas.

A module that only its owner may read is embedded only if it is a target. A plug-in that imports another such module is
refused, because the text would be in the results and the report.

- `facts.round_sample` is `None`, or has the `leader` and `duration_ms` of the round that ended. The duration is 0 for a
  failed round. Otherwise it is rounded up to a sixteenth of the base timeout, and is at least a quarter of that timeout
  and 1.25 round intervals.
