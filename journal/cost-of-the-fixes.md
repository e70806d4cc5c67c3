# What the fixes since 0.2.0 cost together

The night was shortened to the first case of each scenario: 40 experiments of 30 minutes on 150 nodes. Each commit ran
`gact campaign --explain 0` three times, alternately, on an idle host with 32 cores.

| Commit | Wall time, median (range) | CPU time | Results | Replicate pairs |
|---|---|---|---|---|
| c901cd1 | 102 s (99 to 123) | 1,865 s | 203 MB | 0 |
| a6f8400 | 228 s (219 to 231) | 5,895 s | 496 MB | 40 |

Both found all 40 experiments unharmed. The pairs, which risky advice now always gets (bug-intermittent-harms.md), raise the number
of runs from 50 to at most 130, which accounts for most of the increase. Nothing was tuned back. By the same method, 22f838c had taken 206 s
and 34 pairs, against 114 s.

The whole night, run once at 1f6518d on a busy host, took 14.2 core-hours and stored 7.6 GB, with 399 replicate pairs. At 91d765b it
took at most 5.7 core-hours and stored 3.2 GB. `examples/worst-case.toml` took 8.5 core-hours at c144a41, with 475 pairs. The harmed
findings stayed at 0 of 40 and 2 of 17, and two findings of the worst case are inconclusive.

The fixes from 891bfaf to 3ef19f1, among them the fair scheduling of connections, cost about 4% live. With 150 nodes and 20,000 commands
per second for 20 s, three alternating runs on that idle host had a median mean latency of 760 ms (752 to 771) before and 792 ms (764 to
793) after. CPU time rose from 128 to 134 s. By the same method, the fixes from 927dc20 to aaae082 cost nothing measurable: 784 ms (779 to
789) before and 776 ms (771 to 795) after, with 132 and 128 s of CPU time.

Two tests show smaller costs. After a restart of all simulated nodes under gets, a height is executed up to four times instead of
three, so `test_nodes_that_restart_together` has a weaker bound in that case. The last case of
`test_stretched_timeouts_cost_little_more_than_under_a_fixed_timeout` had a ratio of 1.49995 against its limit of 1.5 at c901cd1.
Changes to the clients moved it between 1.47 and 1.51, so it has no margin.
