# An advisor's output filled the disk and the memory

**Found by** a model's independent test of the guard.

**Symptom.** Random lines of 16 KB grew the log of answers by 23 MB/s, until the run ended. Padded hints took 4.4 GiB in
8 simulated seconds.

**Cause.** The log and the retained calls held whole lines, and only their number had a limit. The simulator's caller
also kept up to 100,000 lines until the answer ended.

**Fix.** The scheduler returns each line's compact form, and the log stores that. Compaction is idempotent, so a replay
makes the same deliveries. An answer also has a limit in bytes, which both callers apply as they read, and which pauses
a live host's reading.

**Test.** `test_long_malformed_lines_take_little_disk_space` in tests/advisors/test_hint_counts.py.

**Cost.** The log of answers is version 4. A `recorded` advisor repeats the shortened forms.
