# A restart waited for a wall clock that had been set back

**Found by** a model's independent test of the core.

**Symptom.** After a correction of 8 hours, each restarted node slept, and the second restart halted the cluster.

**Cause.** Time zero is kept as a Unix time, and a node waits for it, as the start of an experiment needs.

**Fix.** A standing cluster's node never waits: a time zero in the future becomes the present. In an experiment, a node
that restarts after a `crash` had the same defect, so the fork server adds any step since its release to time zero.

**Left.** After a step, a restarted standing node's trace times and fault windows count from another origin than its
neighbors', as they already do between hosts.

**Tests.** `tests/runtime/live/test_clock_steps.py`.

**Cost.** None.
