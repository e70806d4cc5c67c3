# A command that is one call behind has an old hint applied at a timeout (open)

**Found by** a model's independent test of the advisor host.

**Symptom.** A command writes its hint for observation k when it reads observation k + 1. At each timeout, its 2 s old hint for the round's
entry is `applied`, live and in the simulator. It writes no empty lines, or an empty first answer. Live, with empty lines and no first
answer, the hint is `late`.

**Cause.** A hint names only its round, which an entry and its timeout share. The entry's answer has ended, by its empty line or because the
command is idle, so the next output is the timeout's answer.

**Fix.** None, and no change was tried, because no rule on the output can be exact. Take a second command that computes each hint at once
from the current observation, and sets `observed_round` to the previous observation's round, which the protocol allows. It writes the same
bytes at the same times, and its hints are punctual. An exact fix needs a call's identifier in each hint, which existing commands do not write.

**Rejected.** Dating a timeout's hint from the entry whenever the entry's answer named an earlier round would reject both commands. It would also
reject the punctual hint of a slow command that has caught up. An earlier rule that guessed the call of an answer was undone (bug-dropped-observations.md).

**Test.** Two cases of `test_hint_of_a_command_that_is_one_call_behind_is_late` are expected to fail.

**Cost.** Such a hint takes effect although it missed the deadline. The envelope and the other rules still apply to it.
