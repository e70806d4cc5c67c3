# A late hint passed as the answer to an unread observation

**Found by** a model's independent test of the advisor host.

**Symptom.** Live, a second hint written 2.3 s after its call was applied if the round had timed out.

**Cause.** The timeout's answer began when the host sent its observation, although the advisor was still working.

**Fix.** A timeout's call waits until the command waits for input and its output is read. Testing for unread input when
the hint arrives would race with the advisor's next read.

**Test.** `test_hint_that_precedes_the_reading_of_a_timeout_does_not_answer_it`.

**Cost.** The host polls every 5 ms while such a call waits.
