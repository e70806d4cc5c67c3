# A node with an abandoned history replaces its running peers' log (open)

**Found by** the model that fixed bug-hidden-abandoned-history.md. Another model reproduced it on the real programs.

**Symptom.** Under 0.2.0, three of four hosts were restored from a backup, and acknowledged a put. The fourth kept its data and signing
record, contrary to that release's guide. After an upgrade without `recover`, its `up` exited with 0, the peers went from height 44 to
above 330, and a get returned the abandoned value.

The put survived if that data was deleted, or if `recover` came first. It also survived if only the record was deleted: that node
did not rejoin within 40 s. Each case ran once.

**Cause.** That restore left two certified histories in one epoch. A snapshot above a node's log in both round and height proves no conflict.

**Is a fix possible?** Not by detection in general (reasoned; none was attempted). This is bug-whole-directory-rollback.md with more than f
nodes rolled back. The fourth host's files are those of a correct node, and its checkpoint has replaced the blocks that show the fork.
`up` could prevent the loss by requiring a new epoch wherever `has_single_history` is unset. That forces a recovery on each upgraded
cluster, including those that were never restored.

**Test.** `tests/known_issues/test_abandoned_history_beside_running_peers.py` is expected to fail.
