# Rejected hints halted a live cluster

**Found by** a model's independent test of the guard.

**Symptom.** Sixteen hints a call, each with a valid `nodes` set of 2,000 terms, stopped all commits of 49 nodes in
baseline mode.

**Cause.** Each node compacted every hint on its event loop, before the rate limit, and compaction resolves the node
set.

**Fix.** The scheduler compacts a hint once, for both runtimes, and retains only that form. A node only decodes it. An
undecodable line travels as its prefix and its error, because a prefix can be a valid hint.

**Test.** `test_node_gets_a_padded_hint_only_in_compact_form` in tests/advisors/hosting/test_host.py.

**Cost.** None.
