# Late hints were applied

**Found by** a model's independent test of the guard.

**Symptom.** A hint that took 2.2 s passed a deadline of 0.8 s if its round timed out. A restarted node accepted hints
that were 20 rounds old.

**Cause.** A hint's age counted from the last evaluation of its round, and that of a skipped round from the catch-up.

**Fix.** The age counts from the entry into the round, and `call_delay_ms` of a timeout's answer includes the wait for
the timeout. A skipped round is late. The host adds `call_age_ms`, since a node that replays old rounds enters them
late. Applying a 20 ms deadline to each delivery rejected a punctual advisor on a WAN, so a node's own lag counts only
beyond one round interval. The feature `entry-dated-hints` selects the checker's rule.

**Test.** `test_timeout_does_not_restart_the_deadline` and `test_hint_for_a_skipped_round_is_late` in
tests/guard/test_measurements.py; `test_slow_node_gets_all_its_hints_while_it_waits_for_a_sync`.

**Cost.** A node that lags by more than the deadline stays in baseline mode. Hints that answer a timeout are about 20
bytes longer.
