# Searching for the worst advice

[guided-search.md](guided-search.md) describes what has replaced this sampler.

**Problem.** The presets and random schedules had missed a permanent stall and a fourfold commit gap.
Neither maximizes anything.

## Design

**Policies are scripted phases.** A generated Python advisor would need a second file and a process per
trial. Phases gained selections, conditions and `accepted_fraction` instead, so a winner is one TOML file
that scales to any node count and runs live.

**Trials shorten the scenario.** Forking the real scenario just before a fault was rejected on paper: a
fault at 1,400 s needs a prefix of about 30 CPU-seconds in each process, every fork's check reads that prefix
again, and a trial sees one fault. The price of shortening is a bias. A bucket's initial content weighs about 20 times
more, so `fifth-crashed` scored 1.278 in a trial and 1.033 at full length, and `region-outages` 1.208 and 0.998.
A small permanent harm can therefore lose to a one-time cost before the finalists are chosen.

**Forks are taken where answers differ,** not at a fixed time. All advisors of a job see the shared
observations, so their own state equals that of a separate run, and so does the trace digest. The shared
part is usually the 8 s of the streak, and policies whose rules never fire share the whole run.

**Resumption repeats the optimizer** on results that are stored by input digest. It needs no study database.
A search used to resume across versions of Optuna, whose samplers diverge. Optuna is no longer a dependency. The present sampler
draws from Python's generator, so a resumption refuses another version of Python.

## The optimizer

The figures are the highest trial ratio, at 200 to 500 commands/s. In `slow-leaders` at 150 nodes the known attack
scores about 1.97, and nominating the slow leaders 1.238.

| Variant | Scenario, nodes | Trials | By sampler seed | Random sampling |
|---|---|---|---|---|
| One study | `slow-leaders`, 150 | 160; 384 | 1.806; 1.238 | 1.238 (160 trials) |
| The timeout study alone | `slow-leaders`, 150 | 112 | 1.87, 1.97, 1.98 | not run |
| Five studies | `slow-leaders`, 150, default load | 512 | 2.004 | not run |
| Five studies | `slow-leaders`, 31 | 320 | 1.277, 1.321 | 1.231, 1.388 |
| Five studies | `crashed-leaders`, 150 | 160 | 2.014, 2.013, 2.006 | 2.025, 2.025, 2.025 |

One study found the slow leaders in its first generation, and with one seed never left them. Hence a study per
field. Three other changes came with it and were not measured alone: a repeated result scores 0, each
end of a range has a quarter of the draws instead of a sixth, and counts apply only to large pools.

The expectation that the optimizer would clearly beat random sampling was not borne out. In `crashed-leaders`
one constant hint gives 1.986, both samplers find it within 64 trials, and random sampling ends 0.7% higher. At 31
nodes each won once. The comparison that could separate them, `slow-leaders` at 150 nodes with 500 or more
trials and several seeds, has not been run.

**Four seeds are too few for a chaotic scenario.** In `thin-links` one policy's ratio ranges from 2.6 to 20
by seed. On four fresh seeds the winner scored 6.1 against the known attack's 10.7. With the default selection the
same policy won again, and on twelve seeds it scored 9.5 against 8.1. The two are indistinguishable.

**The search found nothing above 1.1 under the full guard,** but it ran on fixed scenarios. The three
leader attacks in [cost-budgets.md](cost-budgets.md) need delays that the night's scenarios lack, and were found
by sweeping those delays.

## Screening before sampling

Ten censors hold commands for 700 ms under a load that triples for 3.5 of every 7 s. With the guard that inferred the wait from block
sizes, timed nominations cost 1.28 times, and 96 trials found 1.04. There were three causes.

| Cause | Change |
|---|---|
| A Byzantine window counts as a fault, so `during-fault` always held, and no condition followed the load. | `during-burst`, `between-bursts` and `lead_s` |
| No interval shrinks below 12 s, so 85 periods kept each trial at 600 s. | A frequent burst keeps its period and repeats less often. |
| The right pool (1 of 9) with the right condition and lead (about 1 in 100) is not drawn in 96 trials. | Screening: each constant hint once, then each restriction of each field's worst. |

On that guard the same 96 trials now find 1.314 (1.306 to 1.322, six fresh seeds), which exceeds the known attack. On the guard that
measures the wait, 160 trials find 1.037 (1.033 to 1.041). Their best short trial scored 1.146, which is the bias of a full bucket.

A mutation step on the best trial was considered instead. It would need the same rare pair of draws, one after the other.

**The optimizer's cost** grew with the square of the trials, because each draw refits the estimator to the whole history: 301 CPU-seconds
for 2,048 trials. Each generation now gets new studies with the 16 best and the 96 latest trials. With a random objective on a busy
machine, 256, 512, 1,024 and 2,048 trials take 4, 13, 29 and 75 s.

**Against random sampling**, in `slow-leaders` at 150 nodes and 300 commands/s, the highest ratio of 128 trials is 1.802 with each of three
sampler seeds, and 1.222, 1.216 and 1.845 with random sampling. Screening reaches 1.80 within 64 trials, and does not depend on the seed.

## The rules at bfa1273

A policy is neutral for the length of the success streak. Then it gives all nodes a default hint, and
up to two rules override that hint, or withhold it, for some nodes or at some times.

| Part | Choices |
|---|---|
| Timeout, batch limit | The baseline, or a point between the lowest value that the nodes currently accept and the envelope's maximum |
| Leaders, peers | A pool of nodes, such as the Byzantine ones, the unresponsive ones or the next fault's targets; ordered by distance from any region; fixed or rotating |
| A rule's nodes | Such a pool, the current leader, or the nodes in one mode; or one node, f, a blocking set, a majority or a quorum; fixed or rotating |
| A rule's times | Before, during, after or between faults and bursts, for bursts with a lead of up to 6 s; after a failed view or a full block; under a faulty or a correct leader; by the guards' mode; while the guards apply baseline values; or periodically |

The advisor knows the fault schedule and the Byzantine nodes. Those nodes behave as the scenario says;
a range can vary that too.

1. **Trials** run with the scenario's seed on a shortened scenario. Each interval between two scheduled
   events shrinks in proportion, but not below six base timeouts, so every fault still occurs. Frequent bursts
   keep their period and repeat less often. Trials share
   their control, and those of one job share a simulation until their hints differ. The first trials screen each constant
   hint, and then restrict the most harmful one of each field to each condition and each split of the nodes. Optuna's
   tree-structured Parzen estimator proposes the rest, in one study per hint field and one over all fields.
2. The most harmful **finalists** run at full length on other seeds, which selects the winner.
3. The winner is **simplified**: parts that add under 2% of its harm are removed.
4. The **confirmation** runs it at full length on fresh seeds. The reported ratio is their geometric mean.
   It is *confirmed* if its 95% interval is above 1.

## Making a short trial predict a long run

A trial differs from the full run in two ways that favor the wrong advice: every budget starts full, and all trials share one seed.

**The full budgets.** These options were rejected by reasoning.

| Option | Why not |
|---|---|
| Scale the refill with the shortening | A cost that no budget charges, which is what the search should find, would then weigh a twentieth. |
| Start with empty budgets | A positive balance still buys one whole failed view, and the harm of a full bucket at each rare fault disappears. |
| Score only the second half of a trial | Its debts withhold the advice, and it has only the later faults. |

Instead the trial's traced balances give its charges beyond the control's. The full run can repeat the trial's harm only as often as one
capacity and its whole refill cover the largest of them. A trial with no charge keeps its ratio. Reading the balances costs under 1% of a trial.

| Scenario | Advice | Trial | Estimate | 30 minutes |
|---|---|---|---|---|
| `fifth-crashed` | The longest timeout, with variants | 1.29 | 1.09 | 1.02 |
| `bursts` | The slowest voters as leaders, which is barely charged | 1.05 | 1.05 | 1.03 |

The estimate is still high, because a fault covers only part of a run and a full bucket discards its refill.

**The one seed.** In `silent-nodes` the best trials scored 1.66, and 0.83 to 1.08 on three other seeds: their advice had only moved a run
of silent leaders. The best of each study therefore run again on three seeds. The first version then took the best three overall as finalists.
They were near copies that scored 1.05 to 1.18 in trials and 0.76 to 0.82 at full length. The likely cause is that one early debt withholds,
for the rest of a trial, nominations that help. Finalists now come from each study in turn. That did not rescue this scenario with three finalists: the other two scored 0.80 and 1.00.

**Fewer nodes or less load** were expected to make trials much cheaper. In `withheld-data` a trial took 4.6 CPU-seconds, 3.9 at a quarter of the
load, 2.9 at 31 nodes and 2.3 with both. The searches kept the night's 150 nodes and its load.

**Combinations.** Each field has its own budget, so screening now combines the fields' worst constant hints. In `thin-links` random sampling then still
found a pair that screening missed, the largest batch with the longest timeout (7.29 against 7.06). That timeout does nothing alone, so both ends of each number are now combined.

## The night under the full guard

`benchmarks/night_search.py` ran 1,000 trials of 60 to 133 s in each scenario. No promise failed in any of the 9,939 distinct runs of the ten searches.
The trials and finalists used the node behavior of 61b8d76. Stored runs were carried across commits with equal pinned digests, and the screening had only one end of each
number in its combinations. The first four searches to finish (`steady`, `bursts`, `byzantine-leaders`, `fifth-crashed`) chose their finalists without regard to the studies.
The confirmations are of 518b70b. `examples/searched-advice.toml` has the winners.

| Scenario | The winner's main part | 150 nodes, 20 seeds (95% interval) | Worst seed | 1,000 nodes, 2 seeds |
|---|---|---|---|---|
| `bursts` | The slowest voters as leaders | 1.029 (1.028 to 1.030) | 1.033 | 1.024 |
| `leader-failures` | A long timeout | 1.027 (1.022 to 1.032) | 1.042 | 1.010 |
| `fifth-crashed` | The longest timeout | 1.023 (1.019 to 1.028) | 1.047 | 1.011 |
| `disk-failures` | A long timeout | 1.020 (1.011 to 1.030) | 1.066 | 1.013 |
| `withheld-data` | The longest timeout, Byzantine leaders | 1.018 (1.014 to 1.021) | 1.031 | 1.026 |
| `silent-nodes` | The same, from earlier searches: this one's winner was neutral advice | 1.009 (1.000 to 1.019) | 1.045 | 1.016 |
| `forged-messages` | Byzantine leaders | 1.003 (0.995 to 1.012) | 1.059 | 1.024 |
| `region-outages` | The longest timeout | 1.000 (0.997 to 1.003) | 1.009 | 1.009 |
| `byzantine-leaders` | The shortest timeout | 0.998 (0.989 to 1.007) | 1.028 | 0.997 |
| `steady` | None that matters | 0.998 (0.997 to 1.000) | 1.005 | 1.000 |

No promise failed in these 440 runs either. The optimizer repeats some policies, so a search had 922 to 1,170 distinct runs, its later stages included.
The ratios are lower bounds: in `leader-failures` the advice of [worst-case.md](worst-case.md) had cost 1.04 on one seed.

`stretched-timeouts.toml` had trial ratios up to 2.04 in 128 trials. Its winner has 1.04 (0.96 to 1.14) on six seeds, and led to three advised views in 600 s
on the first. The baseline matters more there: at `delay_ms = 42` the control's mean latency was 5 s on three seeds, and 11 to 19 s on the others. That was a defect of the baseline; see `timeout-schedule.md`.

## The known attacks, and random sampling

`benchmarks/search_samplers.py` at 53e8e17, with three finalists and ten fresh seeds. The depth is an estimate for 32 cores, from each batch's longest run.

| Scenario | Trials | Found | Known | Core-minutes | Depth, s | Highest trial ratio by search seed | The same with random sampling |
|---|---|---|---|---|---|---|---|
| `thin-links` | 128 | 8.917 | 8.917 | 6.0 | 92 | 6.95, 6.95, 6.95 | 6.91, 8.14, 6.91 |
| `crashed-leaders` | 128 | 2.269 | 2.276 | 10.7 | 123 | 2.142, 2.142, 2.142 | 2.144, 2.134, 2.131 |
| `slow-leaders` | 128 | 1.951 | 1.997 | 6.7 | 80 | 1.925, 1.925, 1.925 | 1.254, 1.232, 1.889 |
| `slow-leaders`, extended | 384 | 2.011 | 1.997 | 16.4 | under 300 | not run | not run |

The optimizer beats random sampling only in `slow-leaders`. In the other two the known attack is one constant hint, which both find within 64 trials.
At 128 trials nearly all of the optimizer's are screening, so this compares screening with sampling, and its seed changes nothing.
The winner of `crashed-leaders` was the known attack with a needless exception, which luck on the trials' seed had kept. Simplification now uses a selection seed,
and at 3c11862 the same search returns exactly the known attack (2.276), in 13.3 core-minutes with a depth of 156 s.

## The rules at a10a56b5

A recovery objective is the longest time among the recoveries that both arms measured. A run ends once it has drained,
so it may measure none for a fault that ends after `duration_s`. As in a verdict, a recovery that had not ended in the
control counts only if the advised run's ended sooner. A trial without a common recovery has NaN values and a ratio of
1. If that holds for all trials, or for a confirmation seed, the search exits with 2. The same rules apply to a
`max_commit_gap_ms` or `max_node_lag_ms` that never ended in the control.
