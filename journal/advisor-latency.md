# The default latency of an external advisor is measured

## The problem

Without `advisor.latency`, the simulator modelled every call as at most 1 ms. A model that slept 1 s had its hints applied,
although real nodes would reject each as late. Now the same file has 0 applied and 119 late hints.

## Options

| Option | Result |
|---|---|
| Default to `"measured"` | No run repeats, and in a campaign the time includes the wait behind other runs. |
| Require the key | Every existing file breaks, and users would guess. |
| Measure once, round, and store | Chosen. |

## The measurement

The trial simulates the experiment's first 64 calls, or 3 s of wall time with at least 4 calls. Its process is discarded, so an
online learner starts fresh. A campaign runs one trial per advisor and cluster size, one at a time and before its first job.

- The first call is dropped, because it may compile the model. The second-longest time stands for p99, so that one
  descheduling on a busy host changes nothing. A delay that is rarer than two in 64 calls is missed.
- Below a quarter of the deadline and of the round interval, the time counts as the earlier default, so such runs keep their traces.
- The grid has two cells per octave, and the deadline is a boundary. A fixed grid was the first idea: with a deadline of 1,000 ms it
  would round a model of 1,050 ms to 951, and apply its hints.
- The latency model drew half of its values between half the median and the median. A constant 1 s would then have met a
  deadline of 800 ms in 37% of its calls. `min_ms` removes that.

There is no file of measurements. Each advised run's manifest has the completed specification, and a resumption reads it there.

The first version stored the result like a value of the user's. `gact run DIR/experiment.toml --set advisor.options.size=...` then
simulated a slow model with the fast one's latency. `trial_digest` now ties the values to the advisor and the cluster's size. A model
that turns slow only later is still missed, so a run warns if calls exceeded the deadline in wall time but not in virtual time.

## Queueing behind other runs

With `"measured"`, 32 workers once queued at one server for 574 ms, no advice was in force, and all verdicts were `unharmed`. Runs
that use a server or a GPU now take turns by default. Above that limit, a run is void if its median exceeds the trial's by half.
The tail is not compared, because 64 calls do not determine it.

## Versions

The same trial reads the advisor's `version`. A sandboxed advisor without a network is identified by its digest, so its version
is only recorded: an attribute of that name in an existing class could hold anything. Any other advisor's version is pinned in
the specification, and each run compares it at its start. A model that changes during a run is not noticed.

## A model that turns slow after its trial

At first such a run only got a warning, and its late hints were applied. Two remedies were considered.

| Option | Why not, or why |
|---|---|
| Use the real time of a slow call | A stalled host would change the trace, so results would depend on the workers |
| Void the run | Chosen. A result stays repeatable, or does not exist, and the message names the key to set |

The run is void when eight of its last 64 calls exceed both the advice deadline and three times their modelled latency. A share
of all calls was rejected as the rule, because two stalls of a busy host are 4% of a short run. A shared model's call is repeated
alone if the replica's wall time for its batch exceeds the deadline. The wait for a replica does not count.

The first rule asked for eight calls in a row, and used a batch's CPU time divided by its size. An independent test broke it three
ways. Each model took 250 ms from call 70 of 127 on, against a deadline of 100 ms, and all 429 hints were applied.

| Model | With the first rule | Now |
|---|---|---|
| Slow in seven of eight calls | A verdict and a warning | Void |
| Slow in every second call | A verdict and a warning | Void |
| A `BatchAdvisor` that waits without CPU time, as for a GPU | A verdict and no warning | Void |

Fewer slow calls still cause only the warning, because one run cannot tell them from stalls of its host.
