# A late hint was exported in a later call's row

**Found by** a model's independent test of the advisor host.

**Symptom.** A command wrote a hint for round 2 after its answer for round 6 had ended. The nodes rejected it, but `gact export`
listed it and its verdicts with the call of round 6, where its fields replaced that call's own. A simulation listed it with round 7.

**Cause.** The log of answers has a line where it was delivered, and did not say whether it was part of that answer.

**Fix.** Both runtimes log the indexes of the lines between two answers. The export moves such a hint to the first call of its
round, from which the host also dates it. A log of 0.2.0 has no indexes, and is exported as before.

**Rejected.** Moving the line in the log: the `recorded` advisor would repeat it as punctual. Moving every hint by its round: a
deliberately stale hint is its call's action, and would be separated from its reward.

**Open.** A late hint that falls inside a later answer, or comes from a live command without empty lines, has the same bytes and
position as a deliberately stale one. It stays in the later row.

**Test.** tests/advisors/test_late_hint_export.py, whose case `inside_a_later_answer` is expected to fail.

**Cost.** Reasoned: three bytes per answer in the log, before compression. If the moved hint is its row's first line, a live
`answer_latency_us` is a lower bound.
