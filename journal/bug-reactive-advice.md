# Reactive advice got no replicate pairs

Found by a model's independent test of the advice. The fix in bug-intermittent-harms.md was incomplete.

**Symptom.** With the guard off, an advisor that advises 30 s after the first failed view was `unharmed` after one pair, although half of
the omitted pairs stall for 30 s.

**Cause.** Risk was read from the first advised run alone. If no crashed node leads there, such an advisor never acts.

**Fix.** Under a weakened guard and with a disturbance, external advisors and conditional phases are risky whatever the first run shows.

**Test.** `test_reactive_advice_needs_pairs_although_the_first_run_never_triggers_it`

**Cost.** Such an advisor that never changes a parameter takes 9 pairs instead of 1 (5 live).

## Under the full guard

Found by a model's reading of that fix, which assumed that the budgets make such advice immaterial. They allow an extension of T, and
0.75T is material.

**Symptom.** The same advisor with 6 s, and one of 16 nodes down for 22 s. In 12 seeds the first run had no failed view, so no pair ran and
the verdict was `unharmed`. With their pairs, 3 of them are `harmed` and 9 `inconclusive`.

**Fix.** A reactive advisor is risky until a view has failed in advised mode in one of its runs. Risk is then read from all of them.
Giving every reactive advisor all pairs was rejected: each experiment with an external advisor and a fault would take 9 pairs.

**Test.** `test_reactive_advice_under_the_full_guard_needs_a_failed_view`

**Cost.** None if a view fails in the first run. Faults that never fail a view take all pairs. An advisor that reacts only to something
rarer than one failed view can still be missed.

## A reaction that the budget withheld

Found by a model's independent test of that fix. A partition fails a view and leaves the budget in debt, so the advised 6 s are withheld and
look mild. The verdict is `unharmed` without pairs, although with them a later crash makes it `harmed`.

**Fix.** A reactive advisor is also risky if it requested a material extension. The test is `tests/verdict/test_withheld_reactions.py`.
