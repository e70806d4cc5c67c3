# Periodic bursts go unanswered despite load shedding (open)

**Found by** a model's independent test of the client's load shedding.

**Symptom.** With bursts that exceed what commits within `timeout_s`, 6 of 20 periods had no answer.

**Cause.** Each pause resets the window, so the next burst is signed whole, and a signed call cannot be shed.

**Failed attempt.** The window stayed small for 60 s after an overload, and each shed call renewed that time. That doubled the answers,
from 1,912 to 3,676. But after a transient overload, the client shed up to 94% of each burst that the healthy cluster could commit, and
its own shedding kept it in that state. That is worse than the bug, so the change was undone. A fix needs a measurement of the capacity
that a small window does not limit.

**Test.** `tests/known_issues/test_periodic_overload.py` is expected to fail.
