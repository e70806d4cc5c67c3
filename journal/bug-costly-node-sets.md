# Rejected hints with long node sets raise live latency (open)

**Found by** a model's test of the costliest output for each field of a hint.

**Symptom.** With 16 hints of 1,900 percentage ranges per call, 150 live nodes on eight cores had a mean latency of 1,052 ms in baseline
mode, against 883 ms without an advisor. At 49 nodes on four cores, it was 868 against 806 ms. Each case ran once.

**Probable cause.** The advisor's host spends almost half of a core on resolving the terms, beside the nodes.

**Fix.** None was tried. Integer arithmetic and a union of ranges should suffice.

**Test.** tests/known_issues/test_costly_node_sets.py is expected to fail.
