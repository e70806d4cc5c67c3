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

[A later fix](bug-trial-measures-the-host.md) replaced the wall times of this section by own times.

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
simulated a slow model with the fast one's latency. `trial_digest` now ties the values to the advisor and the cluster's size. The
last two sections cover a model that turns slow only later.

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

The second rule voided the run when eight of its last 64 calls exceeded both the advice deadline and three times their modelled latency. A share
of all calls was rejected as the rule, because two stalls of a busy host are 4% of a short run. A shared model's call was repeated
alone if the replica's wall time for its batch exceeded the deadline.

The first rule asked for eight calls in a row, and used a batch's CPU time divided by its size. An independent test broke it three
ways. Each model took 250 ms from call 70 of 127 on, against a deadline of 100 ms, and all 429 hints were applied.

| Model | With the first rule | With the second |
|---|---|---|
| Slow in seven of eight calls | A verdict and a warning | Void |
| Slow in every second call | A verdict and a warning | Void |
| A `BatchAdvisor` that waits without CPU time, as for a GPU | A verdict and no warning | Void |

Fewer slow calls caused only the warning, on the guess that one run cannot tell them from stalls of its host. So a model that was
slow only at faults had its late hints applied, and got a verdict.

## One slow call voids the run

The guess was wrong: the kernel counts each thread's wait for a core in `schedstat`. A call's *own time* is the time in which the
caller saw no answer, minus that wait of the advisor's threads, and at least the CPU time of its busiest thread. The caller polls 16
times per deadline, and drops what a poll takes beyond two intervals, which is a suspension. One call whose own time exceeds the
deadline voids the run, if its modelled latency meets the deadline. The count of slow calls, the factor of three and the warning are gone.

| Option | Why not |
|---|---|
| CPU time alone | It misses a model that waits for a GPU or a server. |
| Repeat the call | Only a `BatchAdvisor` can repeat one call. A busy host delays the repetition too, and a model that compiles for a new input is quick the second time. |
| Apply the own time as the call's latency | The verdict would be right, but a time near the deadline or a misattributed delay would change the trace silently. A void run costs only a retry. |

Each row has 22 planted calls against a deadline of 100 ms, with the simulator, the advisor and ten spinning processes on one core:

| Planted call | Calls over the deadline in wall time | In own time, `Advisor` | `BatchAdvisor` |
|---|---|---|---|
| 40 ms of CPU time | 58 and 67, up to 921 ms | 0 | 0 |
| 125 ms of CPU time | 29 and 23 | 22 | 22 |
| A sleep of 125 ms | 58 and 44 | 9 | 22 |

The first version capped each poll at one interval, and omitted the time between polls. It lost 4% to the rounding of the timeout,
and missed a model of 210 ms against 200.

A replica repeats a slow batch. If that is slow again, each run repeats its call alone, so a large batch or another run's input
voids nothing. If it is quick, the model had a delay of its own, which voids the batch's runs; a campaign retries them.

A model's independent test then broke this rule three ways:

| Model | Result | Fix |
|---|---|---|
| 700 ms from call 66 on, with a deadline of 800 and rounds of 400 | A verdict, with advice in force 84% of the time instead of at most 40%: each call really waits for the previous one | Calls above half the deadline and above their modelled time are timed exactly, and their wait for each other counts. |
| A learner that rewrites 1 GB of weights in 45 ms | Void: in a fork, copying those pages took 818 ms | In a branch, system time does not count. |
| It compiles for 1 s in its second call | Void in every attempt | The first four calls of a process are exempt, instead of one. |

**Limits.**

- The own time is a lower bound. The caller cannot know when an answer arrived during its own last wait for a core, which explains
  the 9 above. One detected call in a run or its forks suffices.
- The first four calls of a process are exempt, and so is a branch's first, which follows the reseeding. A replica repeats a slow batch
  among its first four of a size.
- These count as the model's time, so they can void a run but cannot change a verdict: a wait for a disk or an outside server, a
  SIGSTOP to the advisor alone, and the wait for a core of a process that exits during the call, or on a kernel without `schedstat`.
- A model with a random tail beyond the deadline needs `latency` now, because the drawn late calls are not the really late ones.
