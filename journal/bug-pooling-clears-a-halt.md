# Pooling cleared runs that ended in a halt

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** In 2 of 16 seeds, `progress` was undecided in the advised run only. The finding was `unharmed`.

**Cause.** A verdict stored only its first reason for `inconclusive`, an open difference, and pooling may settle those.

**Fix.** The verdict stores the other reasons too, ahead of the difference. A halt of only the advised run of a replicate pair, which
was only a warning, is such a reason too.

**Test.** `test_pooling_does_not_clear_a_run_that_ends_in_a_halt`, `test_halt_of_a_replicates_advised_run_is_not_unharmed`

**Cost.** None in time. Stored verdicts keep their reasons.
