# The audit after the protocol seam and the new catch-up

A model that wrote none of those changes repeated [the audit](audit.md) on commit 9abc65b4. No record has a wrong answer or a lost write.
The host had 32 cores and a load average of 30 to 90, so the times are upper bounds.

| Check | Result |
|---|---|
| The product's audit with seed 24: four upgrade scenarios from each of the four releases | 15 of 16 passed at once. The other passed after a correction of the audit, described below. |
| Its other scenarios, with seed 24 | 14 of 38 were run, and passed. |
| [The second record](audit-after-new-leader-rules.md#the-second-record): 4 nodes, 60 ms, 100 Mbit/s, 0.1% loss, values of 1 MB, eight faults | 566,244 calls and no violation. The longest time without an answer was 8.8 s, after all nodes were killed. |
| Simplex, live: 7 nodes on `wan`, one of them equivocating, an adversarial advisor, seven faults | 268,354 commands, all acknowledged, and no violation. The longest commit gap was 13.3 s. |

A standing cluster refuses Simplex, so that record is an experiment's client evidence. Its checker executes the nodes' log on a dictionary,
and compares the 120,880 read results. It also checks agreement, session order, and that no request precedes one that was answered
before it was offered. It found a planted loss, repetition and exchange. It shares the readers and the workload with the product.

**The audit's correction.** `up` [repeats the history check](bug-abandoned-backup-with-few-votes.md) for an epoch that 0.2.0 began, if a crash left data
ahead of its signing record. With too few disks it then exits with 2 at once, where the audit expected a halt and 3. Both ask for `recover`.

## Attempts to break two rules

**The pause after a conflict held.** A Byzantine node answered lagging nodes with 8,291 slices of certified chains, in 40 schedules of both
protocols that had 51 rival certified blocks. No node reported a conflict, and all committed within 1.4 s of the last fault. With two real
histories, a node sent 10 queries in 60 s and kept its log. The rule had no test, and now has one.

**The rule for a model that turns slow broke** in [three ways](advisor-latency.md#a-model-that-turns-slow-after-its-trial), which are fixed.

**Wrong guess.** With 49 live nodes on four cores, hints with long node sets seemed to stop commits for 12 and 44 s. Those cores were shared
with the audit. On other cores the gap was 0.92 s, against 0.78 s in 0.3.0.
