# `recover --restore` accepted truncated and incomplete backups

**Found by** the model that fixed bug-missing-last-segment.md, and by a model's independent test of the operator's tools.

**Symptoms.** A restore exited with 0 and lacked puts from before the backup, if its only backup had a truncated or empty last segment, no segment,
a damaged record or no checkpoint, or if an older intact backup was beside such a one. `recover` counted a truncated copy as intact if its
checkpoint had the node's last vote.

**Cause.** A truncated log looked like a shorter one, and the refusal listed single kinds of damage.

**Fix.** Every release pads its writes with zeros to whole blocks. The padding now has at least 4 bytes, also after a start's repair, so it marks the
log's end. A backup without it, or whose heights have a gap that no checkpoint covers, is not intact. Any backup that is not intact needs a
file `accept-incomplete`.

**Missed at first.** A model's independent test of this fix lost puts twice. An intact backup that seemed as recent excused a truncated one, whose
readable part only bounds its age. And only a gap before the first block counted, but a node that fetched a snapshot keeps its earlier blocks.

**Rejected.** Storing the log's length at `down`: it does not cover earlier releases' backups. Requiring the padding at a start or of every disk in
`recover`: a power loss can tear every node's last write, and there the signing record shows any lost vote.

**Failed attempt.** Calling data without a checkpoint damaged at a start. The store does not require linked blocks, and such a node keeps its
votes and fetches a snapshot.

**Earlier releases.** See bug-old-backup-truncated-between-records.md.

**Tests.** `tests/standing/test_incomplete_backups.py`.

**Cost.** One more block of 4 KiB in about 1 of 1,000 writes, and per 640 KiB of a large one (0.6%).
