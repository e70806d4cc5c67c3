# Periodic bursts go unanswered despite load shedding

**Found by** a model's independent test of the client's load shedding.

**Symptom.** With bursts that exceed what commits within `timeout_s`, 6 of 20 periods had no answer.

**Cause.** Each pause resets the window, so the next burst is signed whole, and a signed call cannot be shed.

**Failed attempt.** The window stayed small for 60 s after an overload, and each shed call renewed that time. That doubled the answers,
from 1,912 to 3,676. But after a transient overload, the client shed up to 94% of each burst that the healthy cluster could commit, and
its own shedding kept it in that state. That is worse than the bug, so the change was undone. A fix needs a measurement of the capacity
that a small window does not limit.

**Fix.** Only a full block measures the capacity, and an acknowledgement's header says whether its block was full. A late request in one
sets the window's limit to what was delivered within a timeout, and a pause resets the window only to that limit. A block that has room
and holds a quarter of the limit removes it. From the fourth burst on, 278 to 489 calls a period are answered, instead of 0 to 467.
After the capacity recovers, the next burst is answered whole.

**Test.** `test_periodic_bursts_get_answers_at_40_percent_of_the_commit_rate_and_all_once_it_recovers`
