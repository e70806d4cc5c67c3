# Searching for the worst advice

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
