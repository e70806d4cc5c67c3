# Rejected hints with long node sets raised live latency

**Found by** a model's test of the costliest output for each field of a hint.

**Symptom.** With 16 hints of 1,900 percentage ranges per call, 150 live nodes on eight cores had a mean latency of 1,052 ms in baseline
mode, against 883 ms without an advisor. At 49 nodes on four cores, it was 868 against 806 ms. Each case ran once.

**Cause.** The budget of an answer counted lines and bytes, but the host's work grows with the terms of `nodes`: 27 µs each at 150
nodes, and 43 µs at 1,000. The budget admitted 300,000 terms per interval at 150 nodes.

**Fix.** Each term counts as a line of the budget. Hints that fill every mailbox use half of it, even with one term per node.
A term resolves to a bit mask with integer arithmetic, in 5 µs at both sizes. A region's mask is cached: a test of the
first fix measured 175 µs for it.

**Rejected.** A cache of terms: six decimals give an advisor an unlimited supply of distinct ones.

**Test.** `tests/advisors/hosting/test_line_budget.py`

**Cost.** The host decodes each line once more. An answer with redundant terms is throttled sooner.
