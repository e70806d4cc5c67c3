# A search that was refused at its confirmation dropped later violations

**Found by** a model's independent test of the research tools, by reading.

**Symptom.** If a confirmation seed had no common recovery, the search exited with 2. It wrote no experiment for a promise
that had failed after the trials, and its message mentioned no failed promise.

**Cause.** Those violations were written only with the summary, after the refusal.

**Fix.** They are written before it, and the message counts them.

**Test.** `test_refused_confirmation_keeps_the_violations_of_later_stages`

**Cost.** None (reasoned).
