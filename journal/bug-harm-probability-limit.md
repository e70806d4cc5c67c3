# `max_harm_probability` stopped at the default limit of pairs

**Found by** a model that tested the verdict against its manual.

**How it showed.** Without a disturbance, `max_harm_probability = 0.05` gave 9 trials instead of 59. The warning did not
name the limit.

**Cause.** Without episodes the trials are whole pairs, and the default of `max_replicate_count` ended them at eight.

**Fix.** `count_max_pairs` raises the default to the pairs that the bound needs, and replaces three copies of the default's
logic. An explicit limit still holds, and the warning then names it. bug-unfinished-extension.md has the pruned nights.

**Test.** `test_required_bound_adds_pairs_unless_a_limit_is_set`.

**Cost.** Such an experiment now takes the 58 replicate pairs that it asks for, also live.
