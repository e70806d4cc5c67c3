# A documented halt was a baseline defect

Found by a model's independent test of the verdict.

**Symptom.** After f + 1 lost disks, the control "had a quorum".

**Cause.** Nodes that had not rejoined counted as voters.

**Fix.** The overload rule omits periods without a reachable, voting quorum.

**Test.** `tests/verdict/test_schedules.py`

**Cost.** None.
