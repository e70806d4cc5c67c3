# An upgraded backup of an abandoned history replaced the cluster's log

**Found by** the model that fixed bug-hidden-abandoned-history.md, in a search for the same mistake.

**Symptom.** A host with a history that 0.2.0's restore had abandoned ran `up` without a quorum, and was then replaced. When its data was
later restored on the replacement, all nodes adopted that log, and an acknowledged put was lost.

**Cause.** A start refused data that is far ahead of its signing record only below data version 4, which that one `up` had stored.

**Fix.** The check depends on the epoch's `has_single_history` instead.

**Limit.** It needs the record of the later history. A host that keeps the abandoned data beside a matching record, or none, passes it. See
bug-abandoned-history-beside-running-peers.md.

**Test.** `test_node_does_not_start_from_an_upgraded_backup_of_an_abandoned_history`.

**Cost.** Reasoned: until its first recovery, a node of an upgraded cluster does not start if only its signing record was restored, which the
manual forbids. A crash cannot trigger the check, because each vote is synced with the record before the next event.
