# The rest of a throttled first answer went to a later call

**Found by** a model's independent test of the advisor host.

**Symptom.** Live, `gact export` split a command's first answer of 3,000 hints between two observations.

**Cause.** Before its first empty line a command was never busy, so the next call started while the pipe held more of
the answer.

**Fix.** Such a command is busy while it has unread output.

**Test.** `test_throttled_first_answer_stays_with_its_call`.

**Cost.** None. [A first answer that pauses](bug-paused-first-answer.md) had another cause.
