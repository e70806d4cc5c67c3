# An explanation had other figures than it named

**Found by** a model that used `gact explain` on examples/worst-case.toml, and `benchmarks/explain_causes.py`. The third
and fourth rows were leads from a model's independent test.

| Symptom | Cause | Fix |
|---|---|---|
| The figures of the fault at 900 s stood under "from 1190 s to 1215 s". | The checkers list a fault once it has ended. The trial stopped before that, and the nearest other recovery was measured. | The plan names one recovery. A fail-over is read from the commits, so its trials need no checkers. |
| One of two joint causes was dropped. | The stall time saturates: with a dead nominee, 87% of it remained without the long timeout. | A field stays if its removal lowers the effect at all, and the excess mean latency by a third. |
| A plug-in metric was 49 "with no hints", and 0 in the control. | "No hints" still sent empty and invalid ones. A plug-in also got only an excerpt of the run. | If those have a material effect, the trials omit whole lines. A plug-in gets the whole run. |
| Differences of simulated runs were `not_reproduced`. | The first and the third cause; and a gain was sought where the advised run was worst, not the control. | The recovery is chosen in the direction of the difference. A plan without the effect is widened to the whole phase or run. |
| Lower bounds had no ≥. | A trial returned only a number. | `open_keys`, in format version 2. |

The same search found that a node which catches up could hide a commit gap: its commits of old heights counted as first
ones. Only a height above all earlier ones now ends a gap.

**Failed attempts.** Raising the retention for fields, from 70% to 85%, had only moved the miss to another seed. At 85%
it also kept a harmless field whose removal avoided one of six stalls by chance. With the latency as a second measure it
is 75%. Extending a trial to its fault's end was rejected, because a fault may last for the whole run.

**What remains.** The benchmark names 20, 17 and 19 of 20 causes with the seeds 42, 41 and 43; 42 was used for tuning.
In three misses a harmless field stayed; in the two that were traced, its removal changed the course of the run and
avoided some stalls. In the fourth, the node with the small batch limit also led by rotation, so that field alone had 99%
of the effect on p99.9 latency. Each set is sufficient, as the manual promises. Telling chance from cause would need
trials with other seeds.

**Tests.** tests/explain/test_figures.py.

**Cost.** Each trial also reads the clients' record. A difference that is absent at first takes up to four more trials,
within `--max-cost`.
