# A flood with empty lines overran the nodes' links

**Found by** a model's independent test of the advisor host.

**Symptom.** Live, with an empty line after each of 120 hints per call, rows were lost and later punctual hints never
arrived.

**Cause.** Each empty line flushed the excess, so each hint was a frame. A node reads 64 frames per evaluation.

**Fix.** Only the first empty line after a call flushes.

**Test.** `test_empty_lines_in_a_flood_cause_no_further_frames`.

**Cost.** Excess hints after an answer's end can wait until the next call is due.
