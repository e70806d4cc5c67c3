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

## Not done

The built-in rules do not use the plug-ins' interface. They compare local integers, and on plain values each would split the
nodes into classes again, as `guard-step.md` shows for the bound on the timeout.
