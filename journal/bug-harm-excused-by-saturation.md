# Advice that saturated a host was excused

Found by a model's independent test of the guard.

**Symptom.** A latency of 15.7 against 0.68 s was `inconclusive`.

**Cause.** Any saturation or node exit excused a harm.

**Fix.** It does not if it recurs in every advised run and no control. A full disk still makes each run void.

**Test.** `tests/verdict/test_replicates.py`, with edited manifests.

**Cost.** At least two further pairs.
