# Repeated short cuts of a Ray host went unnoticed

Found by a model's independent test of Ray.

**Symptom.** Eight cuts of 1.3 s raised a control's mean latency from 713 to 1,294 ms, and the run was not void.

**Cause.** Each call was compared with the limit of 3 s by itself.

**Fix.** Silences from 0.5 s on add up by the rule for stopped processes.

**Test.** `test_repeated_silences_add_up`

**Cost.** A host so overloaded that its calls wait that long makes the run void instead of saturated. That is also why the limit was not
lowered. A shorter silence, from 0.5 s on, counts as a saturation, which makes liveness and recovery inconclusive.
