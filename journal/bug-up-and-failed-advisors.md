# A hung advisor blocked `up`, and a dead one stayed dead

**Found by** a model's independent tests of the operator's tools and of the guard.

**Symptom.** An advisor that hung in `setup` kept all nodes from starting. One that had crashed was not restarted.

**Cause.** `up` required the advisor's readiness before the nodes', and took a running host process for a running advisor.

**Fix.** The nodes wait at most 10 s for it. `up` restarts the host process if its status shows a failure.

A busy `live.metrics_port` blocked the nodes in the same way; `up` now reports it after they have started.

**Tests.** `test_busy_metrics_port_fails_up_after_the_nodes_have_started`,
 `test_up_restarts_a_dead_advisor_and_outlasts_a_hung_one`. **Cost.** With a slower `setup`, the first rounds have no advice.
