# `check` and `replay` replaced verdicts that were not theirs

Found by a model's independent test of the verdict, after the first fixes.

**Symptoms and causes.**

1. `check` stored `inconclusive` in another version's interrupted campaign, which that version then took as final. It assumed that runs
   of other code cannot be resumed.
2. `check` rewrote a verdict of 0.2.0 by the new rules without a note, because any status could replace `not_checked`.
3. A long `replay` wrote back the verdict that it had read at its start, after a resumption had added the control and found a harm.

**Fix.** A verdict that needs pairs is not stored, whatever code ran, unless a damaged `verdict.json` shows that it had finished. A
readable verdict of other code is never replaced, and each differing status is named. Both commands read the verdict again before they write.

**Test.** The last three tests of `tests/experiment/test_recheck.py`

**Cost.** A deleted verdict of an earlier version is not rebuilt if today's rules want more pairs. The second read is no lock: a write
within the milliseconds between it and the rename is still lost, until the next resumption.
