# A simulated pause from 0 s was a crash

Found by a model's independent test of the verdict.

**Symptom.** The first commit came 4.7 s after the pause, as after a crash, against 0.4 s for a pause from 1 ms.

**Cause.** The simulator starts no node while it is paused, so the first start was treated as a restart after the window.

**Fix.** The first start precedes the pause. `crash`, `power_loss` and `full_disk` from 0 s already equalled those from 1 ms.

**Test.** `test_pause_from_time_zero_is_no_restart` in `tests/runtime/sim/test_simulation.py`

**Cost.** None.
