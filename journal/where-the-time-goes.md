# Where the night's time goes

## The question

How long does `examples/night.toml` take at full size on 32 cores that run nothing else, and what do the cores wait for? The
development machine has 32 cores too, but shared them with other work: a night there reached 99 of 400 experiments in 18
minutes, at a load of 70, which measures the neighbors. One borrowed 32-core machine answers it.

## The whole night, at eb67d9ce

It was stopped after 42 minutes, with 90 of 400 verdicts and an estimated 53% of the work. 3562ee88 needs 27 minutes for all.
The scheduler starts the costliest experiments, so these are not a random sample. The cores computed 94% of the time since boot
(90% user, 4% system), were idle 6%, which includes the start-up, and waited for the disk 0.07%. Nothing is sent between
machines. The only remedy is therefore less work.

CPU seconds of the simulations that had finished after 41 minutes, with their forks and without their checks:

| Scenario | Per control | Per advised run | First runs, total | Replicate runs | Their total |
|---|---|---|---|---|---|
| `region-outages` | 348 | 435 | 13,306 | 22 | 10,718 |
| `withheld-data` | 156 | 197 | 5,675 | 183 | 19,019 |
| `bursts` | 135 | 152 | 2,063 | 0 | 0 |
| `forged-messages` | 68 | 101 | 1,586 | 44 | 3,571 |
| The six other LAN scenarios | 24 to 60 | 37 to 71 | 3,327 | 200 | 6,053 |

- Replicates took 60% of the time. 49 of the 90 verdicts needed some, and 31 needed five or more. Each repeats its run up to
  the episode, which in `region-outages` is the last one, at 1,500 s.
- The three WAN scenarios took 78%. In one sample of the running `region-outages` jobs, over half were between 500 and 700 s, where one
  region loses 2% of its packets. Its nodes probably lag under CUBIC and fetch all the time; that was not profiled.
- The expectation was that episodes would remove most replicates. They added them, because forks find real differences at a
  fault's onset that the old rule never saw, and all forks of one run share its past.
