# A trial measured the host's load, the warm-up and failed calls

**Found by** CI on a busy host (`test_calls_that_wait_for_a_core_do_not_change_the_trace`), and by a model that tested advisors.

**How it showed.** One experiment file gave different traces on an idle and on a busy host. Three slow warm-up calls, or one failed call
in another experiment of the campaign, gave a model of 2 ms a latency of seconds. Every hint was then late, and harmful advice `unharmed`.
If `create_state` refused the first experiment, no experiment of that cluster size ran.

**Cause.** The trial ran with `latency = "measured"`, and summarized wall times. It dropped only the first call, and stopped after 3 s of
wall time, so the load also chose the sample. A campaign tried only its first experiment. The traces were equal for equal *stored*
specifications; the stored latency differed. With twelve spinning processes on its core, and a deadline of 200 ms:

| Model | Stored min / p50 / p99 in ms, before | Calls |
|---|---|---|
| Returns at once | 1 / 1 / 59.5 | 23 |
| 10 ms of CPU time | 119 / 119 / 168 | 18 |

**Fix.**

- The trial collects the *own time* of each call that succeeds after the warm-up. Its budget is the sum of those times, and its simulation
  has a fixed latency, so the load chooses neither the calls nor their inputs. A short experiment continues until four calls count.
- The caller's measurement was a lower bound, which noticed only 9 of 22 late calls: it cannot see an answer arrive while it waits for a
  core itself. A Python worker now also reports its wall time minus its own wait. The larger value counts, so a false report can only
  make its advisor look slower. Commands keep the lower bound.
- A campaign's trial that fails is repeated with another experiment: the last, and then one per distinct context, eight at most.
- A trial whose advisor is killed is repeated, as a run is. It would otherwise store the times of too few calls.
- A model that tested this fix hid the harm again with eight slow calls, which fill the whole trial. No count of warm-up calls prevents that,
  so a run is now void if its measured median is late, but 16 calls in a row take under half the deadline
  (`test_model_that_is_slow_only_throughout_its_trial_gets_no_verdict`).
- The trials keep to `max_concurrent_run_count`.

With the same twelve spinning processes:

| Model | Own times in ms | Stored min / p50 / p99 |
|---|---|---|
| Returns at once, `Advisor` or `BatchAdvisor` | 0 to 1 | The default |
| 10 ms of CPU time | 10 to 11 | The default |
| Sleeps 125 ms | 125 to 126 | 119 / 119 / 119 |
| A command that sleeps 125 ms | 77 to 125, median 119 | 84.1 / 119 / 119 |

So a busy host can still lower the measurement of a command that waits, and hide some of its late calls.

**Tests.** In `tests/experiment/test_advisor_trials.py`: `test_trial_omits_waits_for_a_core`, `test_trial_omits_warm_up_calls`,
`test_trial_whose_advisor_is_killed_is_repeated`, `test_trials_keep_to_the_run_limit`,
`test_failure_in_one_experiment_does_not_reach_the_trial_of_another` and `test_reported_time_counts_if_the_caller_saw_no_wait`.

**Cost.** A slow model's trial has eight calls instead of four, and a replica repeats each slow one. A quick model's trial always simulates
64 calls, also where that takes over 3 s. Each call of a Python advisor reads `schedstat` four times. A model that fails in every experiment
is started up to eight times per cluster size.

**What failed.** Four spinning processes did not reproduce it: the waits stayed below a quarter of the deadline. The first plan was one long
poll, whose wake-up would give the answer's exact time. It cannot tell a suspension from a slow model, and the caller is often preempted
between its write and its poll.
