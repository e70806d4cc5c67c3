# One failed thread start ended a node's checkpoints

**Found by** a model's independent test of the core.

**Symptom.** After `clone` failed once, the node's log grew without bound.

**Cause.** The checkpoint's thread is started from a timer, whose exception the event loop only logs. The flag that a
checkpoint is scheduled then stayed set. The write of the counters had the same defect.

**Fix.** Every disk job is submitted by one function, which stops the node with a `StorageError`, like any failed write.

**Rejected.** Stopping the node at every exception in a callback would let a defect in the advisor's link end it.

**Test.** `test_thread_that_cannot_start_stops_the_node`.

**Cost.** The node exits, and needs a restart.
