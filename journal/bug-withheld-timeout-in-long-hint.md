# A withheld timeout in a long or uncommon hint was `unharmed` without pairs

**Found by** a model's independent test of the verdicts.

**Symptom.** At 300 nodes, a harmful reactive advisor was `harmed`, but `unharmed` once its hints listed their nodes.

**Cause.** The rule of bug-reactive-advice.md read `advice_in_force`, which has only the first 1,000 bytes of each
second's commonest hint. The test for timeouts below the envelope read the same list.

**Fix.** The scan of the trace takes both extremes over every evaluation.

**Test.** tests/verdict/test_withheld_reactions.py.

**Cost.** Such experiments get up to eight pairs. The scan reuses the parsed hints of the `trace` checker.
