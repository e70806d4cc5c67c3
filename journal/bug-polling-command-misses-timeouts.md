# A live command that polls its input got no timeout's call

**Found by** a model's independent test of the fix in bug-hint-before-unread-timeout.md.

**Symptom.** A command that alternates a non-blocking `select` and `sleep` lost 10 of 40 calls, which counted as misses.

**Cause.** A timeout's call waited until the command blocked on its input, which it never does.

**Fix.** The call does not wait if the command answered the previous one within a round interval without having blocked.

**Failed attempt.** Waiting only for a command that had ever blocked missed one that blocks for its first line.

**Test.** `test_command_that_polls_its_input_gets_the_call_of_a_timeout`.

**Cost.** One query of /proc per call. A hint that a polling command writes after its empty line cannot be told
from its answer to an observation that has already been sent.
