# A late hint from an advisor's thread was applied after a timeout

**Found by** a model's independent test of the fix for late hints.

**Symptom.** A live command advisor kept reading its input, and answered a round's entry from a timer after 2.2 s. If
the round had timed out meanwhile, the nodes applied the hint.

**Cause.** A hint names only its round. The host took it for the answer to the round's timeout call, because the entry's
call had ended with an empty line, or because a thread in a timed wait looked idle.

**Fix.** For an advisor that writes empty lines, only a line inside a timeout's answer belongs to that call. Any other
is dated from the round's first call. Without empty lines, an unanswered call stays open while a thread has a timed
wait. One case stayed open until bug-late-hint-without-empty-line.md: an advisor that omits the required empty lines, answers an
entry at once, and sends a second hint for it just after the round's timeout.

**Test.** `test_hint_from_a_thread_is_dated_from_its_own_call` in tests/advisors/hosting/test_host.py.

**Cost.** A timeout's hint that follows its empty line is late.
