# Reactive advice got no replicate pairs

Found by a model's independent test of the advice. The fix in bug-intermittent-harms.md was incomplete.

**Symptom.** With the guard off, an advisor that advises 30 s after the first failed view was `unharmed` after one pair, although half of
the omitted pairs stall for 30 s.

**Cause.** Risk was read from the first advised run alone. If no crashed node leads there, such an advisor never acts.

**Fix.** Under a weakened guard and with a disturbance, external advisors and conditional phases are risky whatever the first run shows.
Under the full guard, the budgets bound such advice, and the first pair still screens it alone.

**Test.** `test_reactive_advice_needs_pairs_although_the_first_run_never_triggers_it`

**Cost.** Such an advisor that never changes a parameter takes 9 pairs instead of 1 (5 live).
