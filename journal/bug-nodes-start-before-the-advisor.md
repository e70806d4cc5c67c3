# Nodes that started before the advisor never got advice

**Found by** a model's independent test of the guard.

**Symptom.** Nodes that ran in the foreground stayed in baseline mode for good if the advisor started after them.

**Cause.** A node created its link task only if the advisor's link file existed at the node's start.

**Fix.** The task always runs, and looks for the file once a second.

**Test.** `test_link_connects_to_a_host_that_starts_later` in tests/advisors/hosting/test_host.py.

**Cost.** A node without an advisor fails to open one file a second.
