# A node with an abandoned history replaced its running peers' log

**Found by** the model that fixed bug-hidden-abandoned-history.md. Another model reproduced it on the real programs.

**Symptom.** Under 0.2.0, three of four hosts were restored from a backup, and acknowledged a put. The fourth kept its data and signing
record, contrary to that release's guide. After an upgrade without `recover`, its `up` exited with 0, the peers went from height 44 to
above 330, and a get returned the abandoned value.

**Cause.** That restore left two certified histories in one epoch. A snapshot above a node's log in both round and height proves no conflict,
and the fourth host's files are those of a correct node. Only the changelog asked for the `recover` that voids one history.

**Fix.** Used data of versions 1 to 3 does not start on several hosts: the message names `down --fence` and `recover`. The only host of a
cluster has all disks and signing records, so its first start runs the analysis of `recover`. It continues the epoch if that needs no
confirmation, and stores `history-checked`.

**Missed at first.** After that check, an abandoned backup without a signing record started as a lost disk. On the real programs, its peers
jumped to its round and stopped committing. Such data now repeats the check.

**Rejected** (reasoned).
- Refusing each epoch without `has_single_history`. That includes one that an earlier release created and never ran.
- Asking the peers at the first start. Hosts start together, so none has a running quorum to ask.
- A recovery within `up` on one host. It moves the data directories, which backup scripts for 0.2.0 name.
- Checking at each start. A foreground node would read disks while their nodes write them, and could be refused falsely.

**Limit.** A log that was already replaced under 0.2.0 is lost. If a checkpoint hides the fork, the operator chooses with `--restore`.

**Test.** `tests/standing/test_upgraded_epochs.py`. It replaces an expected failure that started such a node in a scripted network, without the
start checks. Consensus is unchanged, and that case is still bug-whole-directory-rollback.md.

**Cost.** Reasoned: each upgraded cluster on several hosts needs one recovery, and its clients need the new `cluster.json`, even if it was never
restored. On one host, an upgraded cluster without a quorum of intact disks is refused, where it used to start halted.
