# Excess hints had no row, and long hints were rewritten

**Found by** a model's independent test of the guard.

**Symptom.** Twelve hints gave eight rows, and a list of 200 peers was traced as five. The `recorded` advisor also
dropped the count of undecoded lines, so it gave another trace than its source.

**Cause.** A node's excess was only counted. Compaction cut every long list at the first id outside its envelope, and
left no sign of it.

**Fix.** The host compresses each node's excess into one record, which the node stores undecoded and `gact trace`
expands. A call has a budget of 16,000 bytes for hints that compaction would change. Beyond it, the short form carries
the line's length and digest after a newline, which an advisor cannot write. A budget per node was rejected: at 150
nodes, the host would hold gigabytes of decoded lists. An uncompressed record was too: a thousand hints would add 60 KB
per round to each node's journal, twice.

**Test.** tests/advisors/test_hint_counts.py.

**Cost.** At worst 24 KB more per call and node, in up to three records of a journal. `gact trace` prints a row for
each of a flood's hints. Lines beyond the limits were still only counted, until bug-counted-hints.md.
