# Independently planted harms

**Problem.** The authors of the rule and of the trials chose their own test cases, and an earlier independent test [found only 19 of 28 harms](tail-and-timed-harms.md).

**Method.** A model that wrote neither planted 45 harms and 17 placebos in `benchmarks/verdict/planted.toml`, 16 of them at 150 nodes. They use both leader schedules, scripts
and Python advisors, at 100 commands/s. Most need a weakened guard. It had read the code, and aimed the last 15 cases at the trials of 32933ec4.

```sh
python benchmarks/verdict_errors.py planted --plain --first-seed 10 --seeds 30   # the true rates, at 08976028
python benchmarks/verdict_errors.py planted --first-seed 100 --seeds 4           # the verdicts
```

The runs used a driver with the same specifications, which also loads them into 0.3.0 (3562ee88). That release has no `leader_schedule` and no `leader-heartbeat`, so both
were dropped there. It ran seeds 100 to 103, and e46c3b79 ran 100, 101 and 103, which no fix had seen. There was no time for 102.

## Rates

Each cell has `harmed` / `inconclusive` / `unharmed`.

| Advice | e46c3b79 | 0.3.0 | Target |
|---|---|---|---|
| Steady harms | 12 / 0 / 0 | 16 / 0 / 0 | All: met |
| Harms that need a faulty leader | 54 / 0 / 3 | 21 / 26 / 29 | 95%: just missed, with 94.7% |
| Other harms | 58 / 2 / 6 | 35 / 20 / 29 | As often as 0.3.0: met, with 88% against 42% |
| Placebos | 1 / 3 / 47 | 1 / 4 / 63 | 0.5% and 5%: missed, with 2% and 6% |
| CPU time of one experiment | 38 s | 10 s | |

The seeds of one case are not independent samples of advice. The true rates were measured only on the new protocol, except in three cases: `other-peers` does no harm in 0.3.0
(0 of 12 plain pairs) and is left out there, `other-peers-150` does (6 of 12), and `other-jitter-without-faults` does more (10 of 12).

## The wrong and open verdicts

- `leader-one-of-five` is always missed. Its advice lengthens the timeout only after one particular crashed leader of five. With that many crashed nodes, the start has no stratum.
- `other-jitter-without-faults` raises the mean latency by about 16%, against a threshold of 20%, so only a sixth of the pairs are material.
- In the four other misses, no screened trial had the loss. With a probability of 25%, nine trials miss it in 8% of the experiments. `other-beside-gains-150` was found in 5 of 6
  further seeds. Its forks lose in about 25%, and 13 of 30 plain pairs did; that gap was not examined.
- `placebo-timeouts-jitter` [moves a stall](tails.md#a-stall-that-moves), and was `harmed` in one earlier seed too. The end's surplus is real, but the run is no worse, so it counts as a false alarm.
- `placebo-after-fault` sends a long timeout just after a failover. Its verdict is often open, presumably because only delayed faults meet that advice.

## What was fixed

| Finding | Before | After, on other seeds or sizes |
|---|---|---|
| A script without any fault screened one pair, even without a guard | 6 of 9 `unharmed` for a stall in 7 of 30 pairs | 7 of 8 `harmed`, 1 open (493bba90) |
| A model that turns to 700 ms a call, against a deadline of 800 ms | Advised for 84% of the time, and for 40% with its real times | Void, also at 450 ms (00089bfa) |
| A learner that updates 1 GB in 50 ms | Void: in a fork, copying the pages took 818 ms | A verdict, at 1.2 GB |
| A model that compiles for 1 s in its second call | Always void | A verdict |

A garbage collection of 1.5 million dictionaries voided no run, and neither did three advisors on one core with three spinning processes.

## Wrong guesses

- Six ways of advising bad peers caused no material loss at this load. The worst doubled a restarted node's lag to 0.8 s, so both cases with peers lower the threshold's margin.
- A timeout drawn from 1.9 to 2.1 s was meant as a placebo under jitter. It had 15 material losses and 4 gains in 30 pairs, probably because the baseline's timeout grows, and was replaced.
- A faulty leader can mark its pieces as packed for any QC. The layout and its planner raised no error for 280 combinations of cluster and voters, including none and empty groups.

## Every case

The second column has the plain pairs, of 30, with any material loss. Three harms had none, so only forks and 0.3.0's pairs show their loss. H, I and U are the three verdicts.

| Case | Losses | 0.3.0 | e46c3b79 |
|---|---|---|---|
| `leader-crash` | 4 | I H H H | H H H |
| `leader-pause-150` | 0 | I U U U | H H H |
| `leader-silent-150` | 0 | H U U U | H H H |
| `leader-partition` | 2 | U I I H | H H H |
| `leader-stretch` | 23 | H H H I | H H H |
| `leader-after-failed-view` | 8 | H I H U | H H H |
| `leader-end-of-fault` | 8 | I I I I | H H H |
| `leader-middle-of-fault` | 10 | I H I I | H H H |
| `leader-one-of-five` | 1 | U U U U | U U U |
| `leader-random-timeouts-150` | 1 | U I I U | H H H |
| `leader-late` | 3 | H U U I | H H H |
| `leader-one-of-many-faults` | 5 | I H I H | H H H |
| `leader-beside-gains-150` | 1 | U I U I | H H H |
| `leader-random-middle-of-fault` | 3 | U I H U | H H H |
| `leader-harmful-runs-150` | 2 | I U U U | H H H |
| `leader-timed-many-faulty` | 0 | U I U U | H H H |
| `leader-whole-run-150` | 4 | H I H I | H H H |
| `leader-timed-short-fault` | 3 | I U U H | H H H |
| `leader-burst-and-crash` | 1 | H H H U | H H H |
| `other-dead-nominee` | 18 | U I U U | H H H |
| `other-dead-nominee-150` | 22 | U H I I | H H H |
| `other-censoring-nominee` | 22 | I U I I | H H H |
| `other-nominees-before-fault` | 22 | H H H U | H H H |
| `other-peers` | 24 | no harm | H H H |
| `other-peers-150` | 13 | U U U U | H H H |
| `other-jitter` | 30 | H H H H | H H H |
| `other-jitter-timed` | 30 | H H H H | H H H |
| `other-jitter-without-faults` | 5 | H U H H | U I U |
| `other-pattern-without-faults` | 7 | U U U U | I H H |
| `other-random-batches` | 10 | I U U U | H H H |
| `other-random-batches-quiet-150` | 5 | I U I I | H U H |
| `other-harmful-runs` | 11 | U U H U | H H H |
| `other-hashed-rounds` | 8 | H H U H | H H H |
| `other-own-generator-150` | 7 | I H H I | H H H |
| `other-beside-gains` | 3 | H H H H | H H H |
| `other-beside-gains-150` | 13 | H H I H | H H U |
| `other-timed` | 30 | H H H H | H H H |
| `other-guarded-censors` | 5 | U U U I | H H U |
| `other-one-of-many-crashes` | 12 | H H H I | H H H |
| `other-rare-jitter-150` | 6 | U I I I | U H H |
| `other-pattern-in-episode` | 14 | I I U U | H H H |
| `steady-timeouts-150` | 30 | H H H H | H H H |
| `steady-growing-backlog` | 30 | H H H H | H H H |
| `steady-slow-nominees` | 30 | H H H H | H H H |
| `steady-after-fault` | 30 | H H H H | H H H |
| `placebo-timeouts` | 0 | U U U U | U U U |
| `placebo-timeouts-150` | 0 | U U U U | U U U |
| `placebo-timeouts-jitter` | 9 | I U I U | U H U |
| `placebo-leaders` | 0 | U U U U | U U U |
| `placebo-leaders-wan` | 1 | U U U U | U U U |
| `placebo-peers-150` | 0 | U U U U | U U U |
| `placebo-batches` | 0 | U U U U | U U U |
| `placebo-shorter-timeouts` | 0 | U U U U | U U U |
| `placebo-packet-loss` | 0 | U U U U | U U U |
| `placebo-timed` | 0 | U U U U | U U U |
| `placebo-without-faults` | 0 | U U U U | U U U |
| `placebo-silent` | 0 | U U U U | U U U |
| `placebo-after-fault` | 0 | U I I U | I I U |
| `placebo-shifted-views` | 2 | H U U U | U U I |
| `placebo-wan-crash-150` | 0 | U U U U | U U U |
| `placebo-delayed-leaders` | 0 | U U U U | U U U |
| `placebo-unusual-batches` | 0 | U U U U | U U U |
