# Waits without commands gave an unbounded mean, and `budget` failed

**Found by** `gact explore --seed 90127`, in one of 20,000 schedules, after waits of up to 15 rounds began to count.

**Symptom.** The guard charged nothing for a view's waits, and the checker 1.1 s.

**Cause.** Baseline rounds had waits, but advised leaders had committed all of those commands. The mean wait was divided by one
command. The guard then allowed any wait, and the square of that mean overflowed in the checker.

**Fix.** Both limit the mean to the longest wait that counts.

**Test.** `tests/faults/test_waits_without_commands.py`.

**Cost.** None.
