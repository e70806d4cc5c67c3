# A refused `up --unfence --first-start` had already deleted the fence and the signing record

**Found by** a model's independent test of recovery.

**Symptom.** The command exited with 2, but a later `recover` counted that disk as lost.

**Cause.** The fences were removed before the check of `--first-start`.

**Fix.** On several hosts, the combination is refused before any change.

**Test.** `test_fenced_host_refuses_a_first_start_before_any_change`.

**Cost.** None: `--unfence` needs a running quorum, through which the node joins without `--first-start`.
