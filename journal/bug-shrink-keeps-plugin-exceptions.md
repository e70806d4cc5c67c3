# `shrink` took a plug-in's exception for the finding

**Found by** a model's independent test of the lab's tools.

**Symptom.** A checker that reads `faults[0]` raised in the candidate without faults, so `shrink` said that the violation needs no fault.
A metric's exception ended the command.

**Cause.** Candidates were compared by the finding's name only.

**Fix.** An exception stands only for an exception, and a candidate whose metric fails is no reduction.

**Cost.** None (reasoned).

**Test.** `test_candidate_in_which_a_plugin_raises_is_no_reduction`.
