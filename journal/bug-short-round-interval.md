# Episodes assumed that every round takes the minimum interval

**Found by** a model that tested the verdict.

**How it showed.** On `wan` with `min_round_interval_ms = 10`, a harm that needs a crashed leader was `unharmed` in 6 of
16 seeds.

**Cause.** Rounds took 200 ms, but the episode counted 201 views instead of 11. A faulty node then seemed to lead in 87%
of the orders, so there was no stratum. The same assumption ended a fork's delay after one round instead of 16, so the
forks kept their run's position in the views, and it misplaced local episodes.

**Fix.** All of these use `estimate_round_duration_ms`: the mean round trip to a quorum, plus the modelled work and
syncs, if that exceeds the interval. A measured duration would differ between the arms, which must share their
episodes. The capacity model's empty round is an upper bound of 500 ms on `wan`, and would have moved the episodes of
the default interval too.

A model that tested this fix slowed the rounds with a `latency` fault, which the estimate ignores, and lost the stratum
again. Whether an episode has one is now decided as if rounds took at least 400 ms.

**Tests.** `test_estimate_of_a_view_includes_the_network` and
`test_stratum_does_not_rely_on_rounds_that_a_fault_can_lengthen`.

**Cost.** Such experiments have longer forks, and other episodes than in 0.4.0. With short rounds they have more
strata. Where the estimate is far too short, a delay covers few rounds, and the stated probability is too high.
