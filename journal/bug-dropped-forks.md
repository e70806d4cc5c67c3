# A fork whose advisor died counted as no fork at all

**Found by** a model that tested the campaigns, and one that tested the advisors' connectors.

**How it showed.** One SIGKILL of the process that served a fork turned `harmed` into `unharmed`, with exit status 0.
A model that raised at each timeout died in all faulty-leader forks, without a warning. So did a model that opened its
log in a call, because its branch refused to start.

**Cause.** Three different events had one outcome. A killed copy, a model's exception and a copy that answered
differently all cleared `can_fork`. Nine whole pairs then replaced the forks, and those rarely meet a faulty leader.
A refusal also deleted the forks that had already finished, with any violation in them.

**Fix.** `ForkRunner.run_fork` now tells them apart.

| Event | Outcome |
|---|---|
| The fork's process fails, or its advisor ends by SIGKILL or SIGTERM | The fork is repeated, with at most three attempts. |
| The advisor raises, exits or hangs, or is killed in each attempt | The fork counts as a whole run would, and the verdict has `has_advisor_failed`. |
| A living process gives another answer | Whole pairs replace the remaining forks, with a warning. Finished forks stay. |

The process that repeats a run's calls before a trial follows the same rule, and so does a whole simulated run, unless
it has failed a promise. A model that can no longer branch gets a new process, as one that opens its log in `setup` does.

**Rejected.** Retrying every failure is simpler, but it would hide a model that raises only now and then, and would
triple each wait for `response_timeout_s`. Repeating a failed branch in a new process would show whether the copy was
the cause, but that process lacks the fork's new random numbers, so it would drop exactly the draws in which a model raises.

**A wrong guess.** At first only forks were retried. A killed advisor of the run itself gives `inconclusive`, which looked
sufficient. But a campaign without `--fail-on` then exits with 0 where the undisturbed one fails a promise.

**A regression.** The first fix also counted the failure of a fork with a *new* advisor, which starts in the middle of the
run to try another seed. A model that tested the change showed a sound advisor that calibrates in its first seconds, and was
now `inconclusive`. Such a failure now screens nine whole pairs, each with its own seed and its faulty-leader forks.

**Tests.** `tests/verdict/test_failed_forks.py`.

**Cost.** A model that kills itself with SIGKILL runs three times. A live run is not repeated: it stays `inconclusive`.
