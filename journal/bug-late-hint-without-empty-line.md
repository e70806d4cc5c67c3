# A late hint outside an answer was accepted after a timeout

**Found by** a model's review of the fix in bug-threaded-advisor-late-hint.md.

**Symptom.** A live command advisor without empty lines answered a round's entry at once, and wrote a second hint from a
timer after 2.2 s. If the round had timed out, that hint counted as punctual. In the simulator, so did a hint that was
written after its answer's end, before the timeout.

**Cause.** Live, any line finished the entry's call, and the timeout's call then had no end. The simulator gave all
unread lines to the next call.

**Fix.** A hint is dated from its round's first call, unless it is inside a later call's answer. Without empty lines,
that answer begins only if the advisor was idle with no timer thread, and ends when it is idle again. The first
condition alone misses a timer that sends a signal. The simulator writes an earlier line's age into `call_age_ms`, so
that the log of answers has it for the replay.

A hint that is written while the advisor handles the timeout's observation is that call's answer. No host can tell when
it was computed.

**Rejected.** Dating every hint of such an advisor from the first call rejects its punctual answers to timeouts.

**Test.** `test_second_hint_without_empty_lines_does_not_answer_the_timeout` in tests/advisors/hosting/test_host.py;
`test_hint_that_precedes_the_observation_of_a_timeout_is_late` in tests/advisors/test_external.py.

**Cost.** Live, an advisor with a timer thread or the network needs the empty lines for its answers to timeouts.
