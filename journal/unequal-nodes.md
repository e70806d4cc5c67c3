# Unequal nodes

## Problem

All nodes had one link and one processor. A slower link could only be written as a fault, which counts toward f, so an
experiment with 15% slow nodes could have neither other faults nor a progress deadline.

## Decisions

- **Timers and initial windows use the slowest link.** Every correct node leads and relays in turn, so the promise
  depends on the slowest. A quantile would give shorter timers, but no promise for the slow nodes' views. The cost is that
  one slow node also lowers the rate at which the others serve catch-up. `ClusterConfig.node_bytes_per_s` has each rate
  for rules that can use it.
- **The CPU factor is a field of the kernel's process record,** so that a fault can change it during a run. Recorded steps
  hold unscaled times, and all nodes still share them.
- **A node file refuses a column such as `bandwidth` or `bandwidth_gbit_per_s`.** Skipping it would silently give equal
  nodes, and reading it would guess a unit.

## The simulator's cost

1,000 nodes on `wan` for 120 s at the default load, with 15% on 300 Mbit/s, 60% on 1 Gbit/s, 25% on 10 Gbit/s, and a
fifth with a CPU factor of 2.

I expected the second event of each message, at its receiver's link, to dominate. With whole payloads and no TCP window,
the run took 9.1 s of CPU instead of 4.3 s, but the kernel's part rose by only 0.4 s. Slow leaders made rounds longer
than 500 ms. The guard tells such rounds apart in steps of 125 ms, so the nodes' states diverged, and Python evaluated
the guard 14,736 times instead of 1,365 times.

Striped payloads keep those rounds short. CPU seconds of three alternating runs, without the checks:

| Algorithm | Equal nodes | Unequal nodes | Ratio of the medians |
|---|---|---|---|
| BBR | 10.2, 9.9, 10.4 | 8.2, 8.1, 8.4 | 0.80 |
| CUBIC | 9.5, 11.4, 10.9 | 12.2, 13.5, 13.1 | 1.21 |

At 1b630d66, with all checks and the seeds 9107 to 9109, the ratios of alternating runs were:

| Algorithm | Without an advisor | With `good` |
|---|---|---|
| BBR | 0.80, 1.02, 0.77 | 0.76, 1.06, 1.00 |
| CUBIC | 1.07, 1.07, 0.96 | 1.06, 0.94, 1.14 |

On the learned night's unequal nodes without faults, its three good models were in force 99% of the time, in seven runs of 30 minutes
on 150 to 1,000 nodes (seeds 9111 to 9117; the 50M model without padding).

An experiment whose rounds stay slow still pays for the divergence. Keeping the guard's samples in local integers would
remove it.

## The rules at a10a56b5

A node file's unknown columns are skipped unless they resemble known ones, an empty number keeps the default, and
overrides replace the file's values.
