# Thousands of sessions overloaded a run without a warning

**Symptoms.** Live, 4,096 sessions kept the load process busy on an otherwise idle host. No saturation was reported, and a run
limited to 23 s ended after 26 to 65 s. Simulated, 2,048 sessions raised the control's median latency from 3 s to 16 s
within 120 s, and the verdict was `unharmed`.

**Causes.** Only nodes were sampled. The load checked its time limit between iterations of its event loop, and one
iteration serves every ready connection. The test for a growing backlog used each quarter's shortest wait, which stays
short while a few sessions are served at once.

**Fix.** The load process is saturated if it runs or waits for a core for 90% of five consecutive seconds, except in a
catch-up. Its first event at the time limit closes its connections. A backlog also counts as growing if each quarter's
median wait exceeds the previous one by a base timeout.

**Rejected.** A signal at the time limit could interrupt a step, and leave the clients' evidence inconsistent.

**Tests.** `test_load_process_that_is_never_idle_is_saturated`, `tests/load/test_time_limit.py`,
`test_backlog_of_most_requests_is_an_overload`
