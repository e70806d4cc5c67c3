# Stopping a campaign by the clock

## The problem

A night that overruns had to be killed. Its finished experiments were then a biased sample in two ways. An experiment with a difference waits for further
trials, so the clean ones finish first. Harmful advice also makes a run slower to simulate, so such runs are the likeliest to be cut.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| What does a waiting experiment report? | Its verdict from the runs so far, in `provisional.json`. An open difference is `inconclusive` there. | Storing it as `verdict.json`, which resumption, repair and `check` all take as final. |
| What does a cut run mean? | Its finding is at best `inconclusive`. A job that is predicted to end too late does not start, so few are cut. | Making every finding with a pending experiment `inconclusive`. A seed that never started is missing independently of its result. |
| Which job is next? | First pairs by their seed's rank in the finding, then confirmations, then the weakest bounds. | The usual order, longest first, which finishes a few findings and leaves the others empty. |

The prediction uses the speed of the finished jobs, so nothing is held back before the first has finished. With a deadline, checkpoints wait longer for
their confirmations, and need more disk space.

## Raising a limit

`max_replicate_count` and `max_harm_probability` change no run, so they are no part of an experiment's identity or its control's. A verdict stores the
table that it used, and a resumption decides it again if that differs. The result equals that of a campaign that always had the new limits. A verdict with
a failed promise, or without its evidence, is kept. Relaxing a limit is refused, because it could discard a harm.

## The dry run

Its linear model was fitted to one version of the simulator, and pilots without faults corrected only for the machine. `region-outages` cost three times the
model's estimate. Each scenario now has its own pilots, for its fewest and its most nodes, with the disturbances compressed into at most 150 s.

For the six first runs of `region-outages` and `withheld-data` at 150 nodes and `forged-messages` at 750, the estimates were 90 to 105% of the measured wall
times, against 33 to 82% from the model alone. The pilots took 32 s on four cores. Later trials are counted as one further set of the first forks. That fits the LAN
scenarios, but these three needed over ten times as much, so a dry run of a WAN campaign is too low. No whole night was compared.
