# Two faulty nodes kept a catch-up on one slow source

**Found by** a model's independent test of the core.

**Symptom.** Of 7 nodes, one repeated an invalid sync response, and another sent one valid block every 5 s. The lagging node asked no
correct one, and the cluster, which needed it, committed nothing for 196 s.

**Cause.** Each failure of a source postponed the next probe of a new one. Also, a probe that was due while the slow source held all
missing heights activated a source without a query, which then ranked last for good. Any message of a faulty node could trigger that step.

**Fix.** Failures postpone each probe only once. A probed source keeps its precedence until it has a query. While no QC forms, the
interval is at most one ordinary timeout. The finder's case now commits after 8.4 s.

**Test.** `test_faulty_sources_cannot_prevent_the_probe_of_a_correct_one`.

**Cost.** A probe can give a failed source one query sooner. Over 216 stalls behind slow links in virtual time, the groups' mean gaps
rose by 0 to 9 s. Two of 27 loaded catch-ups, which had ended under the previous timing, no longer do (bug-queued-proposals-fetched-again.md).
