# A Ray host's outage went unnoticed if a fault transition met it

Found by a model's independent test of Ray.

**Symptom.** A host was cut off for 12 s. The run was not void, and had a commit gap of 13 s.

**Cause.** Only the call `poll_nodes` was timed, so any other call absorbed the silence.

**Fix.** Every call is timed while the nodes run. The agent returns its own execution time, which is subtracted for the
calls that copy or start many nodes, because those may take seconds.

**Test.** `tests/runtime/launcher/test_ray_silence.py`

**Cost.** None.
