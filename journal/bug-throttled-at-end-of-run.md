# Hints that are throttled when a run ends have no row (open)

**Found by** a model's independent test of the advisor host.

**Symptom.** Of 1,000 random lines written at 5 s of a 12 s run, 624 have a row and none a count.

**Cause.** A row belongs to an evaluation, a node gets 8 KiB of excess per round, and no evaluation follows the run's
end.

**Fix.** None for the rows: no node has applied or rejected these lines. The gap was silent, though. Both runtimes now store the
round of a throttled answer that no evaluation has followed, as `truncated_round` in the advisor's status, and `gact trace` reports
it. A standing cluster has it until its advisor starts again.

**Rejected.** A last, larger record would break the bound on a node's work per round, and a live host does not know which
evaluation is the last. Running until the flood is delivered would let the advisor choose the run's duration, and an endless flood
has no end. Rows from the host's backlog would state verdicts that no guard gave, and still lack what waits in the pipe.

**Test.** `test_trace_reports_an_answer_that_is_throttled_when_the_run_ends`. `test_every_line_of_a_throttled_answer_has_a_row`
is expected to fail with 2 s, and passes with 20 s. An earlier test expected ten answers, of which a throttled advisor gave only eight, so no
fix could have passed it.

**Cost.** `hint_count` in the advisor's status exceeds the number of rows.
