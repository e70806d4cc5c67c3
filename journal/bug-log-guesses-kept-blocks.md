# `gact log` guessed which blocks a restore had kept

**Found by** models' independent tests of bug-log-after-restores-and-restarts.md.

**Symptoms.** The warning omitted discarded empty blocks. After a second restore to the history that a first had discarded, it named the
current rows instead of the discarded ones. It missed the rows of a node that joined the new epoch from a snapshot.

**Cause.** The command inferred each row's epoch from starts, and the kept chain from each epoch's anchor, which is padded with empty blocks.

**Fix.** Both facts are stored. The recorder writes an `epoch` event before each commit, so retention cannot separate them. A recovery writes
the end of the kept chain of each ancestor epoch to `kept-blocks.json`. The code for anchors and starts is deleted. The comparison of
digests, positions and rounds remains for the rows of earlier releases.

**Rejected.** Storing only the kept height: a backup's last blocks can be uncommitted, and have committed rivals. Storing only the parent
epoch: a host can miss an epoch's directory. A new field in `CommittedBlock` would change every experiment's trace digest.

**Limit.** A recovery by 0.2.0 stored nothing, and its anchor does not determine the kept height. `gact log` says which rows are uncertain.

**Tests.** `tests/cli/test_log_rows.py`.

**Cost.** A trace of 20,000 commits has 300 kB instead of 291. `gact log` took 0.32, 0.25 and 0.20 s for it, against 0.32, 0.20 and 0.21 s without
the events. It no longer reads checkpoints.
