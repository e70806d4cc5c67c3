# A built-in advisor's clock ran ahead in a fork, and then jumped back

**Found by** a model that tested the verdict.

**How it showed.** A script's timeout of 6 s was `harmed`, and its recorded hints were `unharmed` in 4 of 7 seeds.
`gact shrink` replays an external advisor's hints, so it failed.

**Cause.** The clock was wrapped only after the delay had been simulated. A recording cannot go back, so it answered
nothing, and the nodes fell back just before the fault. A pattern of `period_ms` stayed in one period for as long as the
delay had lasted.

**Fix.** `AdvisorClock` stops the clock before the delay begins. That alone would stretch one period of a pattern to
6 s: `flapping` could complete a streak that no run completes. A pattern therefore continues on a copy of its period
during the delay, and then resumes where it stopped. So does one of `period_round_count`, which I had left running
until a model that tested the fix moved a period onto a fault with it.

**A regression.** A model that tested this fix let the script miss one round, at the instant at which the clock stops.
The delay repeated that miss, all forks fell back, and a certain harm was `unharmed`. If a run is in advised mode at an
onset and half of its screened forks are not, as many undelayed forks are now screened, and decide. Such a harm then
needs replicate pairs.

**Tests.** `test_miss_that_a_delay_repeats_hides_no_loss`, `test_advice_keeps_its_times_against_the_delayed_faults` and
`test_pattern_continues_during_the_delay_and_then_keeps_its_phase`.

**Cost.** None in CPU time. The advice that is in force at the fork lasts up to 6.4 s longer than in a run, and a
recording repeats one answer for that long.
