# A command that was a call behind across two timeouts had a late hint accepted

**Found by** a model's independent test of [the log of open answers](bug-paused-first-answer.md).

**Symptom.** Live, a command with a reader thread took 3.1 s for its first answer and 0.5 s for the others. Its answer to a round's
first timeout, 2.4 s old, was accepted as the answer to the second, and `gact export` listed both answers with other calls.

**Cause.** The host trusted the count of empty lines only if a hint had identified the previous answer. A hint whose round has
several open answers identifies none, and neither does an empty answer. The next hint then went to the latest call.

**Fix.** The count is trusted from the first hint that names the round of any open answer. A hint that identifies its answer still
corrects the position.

**Rejected.** Trusting the count from the start: a command that skips its first answer and writes hints only at timeouts would have
all of them rejected.

**Test.** `test_each_line_is_logged_with_its_call`: `slow_across_timeouts`, `slow_across_first_round_timeouts` and
`slow_with_an_empty_answer_before_a_timeout`.

**Cost.** None for a command that ends every answer. One that omits an answer's empty line looks a call behind until a hint
identifies its answer, as one at a round's entry does. Until then, its timeouts' hints are dated from the round's entry, and late.
That [lasted for the whole run](bug-dropped-observations.md) if it wrote hints only at timeouts.
