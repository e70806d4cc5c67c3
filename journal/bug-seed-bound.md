# A finding's bounds dropped losses and counted repeated trials

**Found by** a model that checked the statistics against their libraries, and one that followed the manual as a user.

**How it showed.** An advisor lost in all four seeds with 4 nodes, and in none with 7. `seed_harm_probability_bound`
was 53% if the 7 nodes came last, and 100% otherwise. Two entries with the seeds 1-3 and 1-4 stated 35% from 7 trials,
although only 4 traces differed.

**Cause.** `PooledFinding.seed_bound` built a dictionary by seed, so a seed's last experiment overwrote the losses of
the others. `PooledFinding.bounds` added the trials of every experiment.

**Fix.** A seed has a loss if any of its experiments has one. Experiments with one seed and node count draw the same
trials, so only the one with the most losses, and then the fewest trials, counts. Comparing trace digests was rejected:
two values of `advisor.seed` give different traces, but share every draw of the network and the faults.

Two more instances came up while reading. Nine seeds at 4 nodes lent their bound to a node count with three, so the
seed bound is now never below that of a node count. An invalid run without a loss counted as a clean seed.

**Tests.** The last four of `tests/report/test_findings.py`.

**Cost.** A sweep over `advisor.seed` alone no longer tightens `harm_probability_bound`.
