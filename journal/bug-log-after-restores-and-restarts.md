# `gact log` missed the blocks that a restore discarded, and called committed ones superseded

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a restore from height 9, a discarded put at height 26 shared its position with a new command, and no warning named it.
With trace retention, a plain restart printed heights 314-760, 1-313, 761-, and called 1 to 760 superseded.
The test also saw a false warning after a full disk, which four more runs did not repeat. An installed but unsaved snapshot would explain it.

**Cause.** The command compared only consecutive heights. But a recovery skips to the next snapshot's height, and a start commits the
blocks above its checkpoint again, whose first rows the trace may lack.

**Fix.** A block is superseded only if no chain can contain both it, or an ancestor, and a block that was adopted later. Along a chain,
each block names its parent, and positions, rounds and epochs never decrease. The adopted blocks include each epoch's anchor, from
`epochs/E/checkpoint`. A repeated commit from the node's own disk has no row. The warnings now follow the rows.

**Replaced in part.** The anchors left three wrong answers. See bug-log-guesses-kept-blocks.md.

**Failed attempt.** Finding the kept block by its state digest: even an empty block changes that digest. Storing the epoch and the kept
height in the trace was rejected, because it would not help existing traces.

**Also fixed.** `gact trace --node` and `gact log --node` printed nothing for a node of another host. They now name that host.

**Tests.** `tests/cli/test_log_rows.py`. It replaces a test whose blocks had heights but no digests, with the same case and ranges.

**Cost.** 100,000 rows take 2.2, 2.4 and 2.6 s, against 2.4, 2.3 and 2.5 s. The command also reads each epoch's checkpoint.
