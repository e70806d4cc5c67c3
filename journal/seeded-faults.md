# Faults that the seed draws

## Problem

A seed changed neither a fault's nodes nor its times. A model that prefers low ids was `harmed` in 2 of 3 seeds with
`nodes = "20%"`, and in none with `"last:20%"`. A delay that follows the leader for a minute took 120 entries.

## Where to draw

| Option | Result |
|---|---|
| Expand the entries when the file is loaded | The least code, but findings pool experiments whose specifications differ only in the seed, and a search changes the seed of a loaded specification. Both would break. Warnings would name generated entries. |
| **Draw from the specification on demand** | Chosen. `ExperimentSpec.draw_schedule` is a cached pure function. Each live process derives the same schedule, and the manifest records it. |

Each period of each entry has its own generator, so a shorter run gets a prefix of the longer one's schedule. The draws use
only `Random.random`, the one method whose sequence Python guarantees across versions.

## Which nodes two `random:` sets share

The first design took prefixes of one permutation per seed. It can never exceed f, but the crashed fifth would then be the
fifth with slow processors, a churn would always hit one node, and a later override would swallow an earlier one. Three rules
replace it.

- Faults draw independently, until f nodes are faulty. Further nodes then come from among those.
- The sets of one list, such as `groups` or `overrides`, are disjoint, because the last one wins and sizes should hold.
- Any other set depends on the seed and its text.

Rejecting whole schedules until one stays within f does not work: 1,800 windows of churn beside f - 2 Byzantine nodes would
almost never pass. Times are therefore drawn one window at a time, starting from the windows as written, and a move is kept
only if it adds no excess. The excess of the file as written is the user's.

Two rules were missing at first. All faults on the leader counted as one node, so two jittered crashes of the leader overlapped
in 12 of 40 seeds at n = 4. A rolling fault drew its nodes before its times, and exceeded f beside another fault in 39 of 40.
Concurrent leader faults now count separately, and each batch draws like any other window.

## Following the leader

Cutting the window into slices that each target `"leader"` needs no new transition. It restarts a crashed leader at every
slice in a live run, and gives 300 recoveries a minute. The schedule instead polls, ends and restarts the fault only at a
change, and marks the record as a continuation, so the whole window is one disturbance.

## Checked at 1b630d66

The three entries of docs/reference/faults.md ran with the seeds 9101 to 9103, on 31 simulated and 13 live nodes. No promise failed, no warning
concerned a fault, and all twelve runs replayed identically. With the guard off, a search of 24 trials confirmed and explained a harm under each:
2.4, 3.7 and 3.0 times the mean latency. Under the full guard it found none.

3562ee88 and this commit resolve 20,000 random node sets alike, of which both refuse the same 1,101. They also store equal nodes and times for
40 random schedules with fixed and rolling faults.

## The rules at a10a56b5

Draws keep to f. Once f nodes are faulty, a `random:` set selects from among them, so several Byzantine entries with
`random:f` get the same nodes. A jitter that would exceed f is drawn again, and an optional window is left out. An entry
that exceeds f by itself is not restricted, and neither is a set whose window overlaps over f different nodes in turn.
