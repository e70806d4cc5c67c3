# Plug-ins saw the median time of equal evaluations

Found by a model's independent test of the inputs.

**Symptom.** In a stall, `iterate_decisions()` had times that were off by 20 s, so a correct checker failed.

**Cause.** Equal evaluations of a trace segment were merged into one item with their median time. In a stall one node
repeats the same evaluation.

**Fix.** For plug-ins, only simultaneous evaluations are merged.

**Test.** `test_each_evaluation_of_a_stall_has_its_own_time` in `tests/plugins/test_plugins.py`

**Cost.** About one item per node and round instead of a few per round. A metric that counts items instead of their
`nodes` gets larger values, which no longer depend on where the trace's segments end.
