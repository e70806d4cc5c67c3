# Hints that are throttled when a run ends have no row (open)

**Found by** a model's independent test of the advisor host.

**Symptom.** Of 1,000 random lines written at 5 s of a 12 s run, 624 have a row and none a count.

**Cause.** A row belongs to an evaluation, a node gets 8 KiB of excess per round, and no evaluation follows the run's
end.

**Fix.** None yet. A last, larger record would break the bound on a node's work per round, and a live host does not know
which evaluation is the last.

**Test.** `test_long_malformed_lines_take_little_disk_space` with 12 s is expected to fail.

**Cost.** `hint_count` in the advisor's status exceeds the number of rows.
