# A rollback of the data and the signing record together (open)

**Found by** a model's review of signing-record.md, and its independent test of the operator's tools.

**Symptom.** Beside f Byzantine nodes, one such node forks the log. So does a false `--first-start` that no peer exposes.

**Why no protocol excludes it.** Take nodes A, B, C and Byzantine D.

1. In one execution, all lose power in state S, and C stays down. A, B and D behave correctly, so they must commit again.
2. In another, B is cut off from S on, while A, C and D commit a block. A's files are rolled back to S, C is cut off, and D
   presents its own state S.

A and B have the same files and receive the same messages in both, so they commit in the second too, beside the first block. A false
first start is the case in which S is the initial state. Only storage that cannot be rolled back, or more than 3f + 1 nodes, separates them.

**Failed attempt.** A node that found its own vote in a QC above its stored rounds stopped counting its own answer to its restart
query. That closed the case in which a peer with such a QC answers, but not the second execution, where none does. It also halted
a cluster for good that recovers today: one such node beside one lost disk, in `test_restored_node_signs_nothing_until_the_partition_heals`.

**Fixed: a peer has a forgotten vote.** A model's review of that attempt forked the log with no Byzantine node: two of four nodes were
restored, and met a lagging node whose QC had their later votes. The attempt had three faults:

- The node still signed timeouts, which report its old lock. It now signs and answers nothing, and repeats its query with a new nonce.
  While such nodes still answered, restored nodes outside that QC voted too early, at n = 34.
- It waited for a lost disk's answer, while that node waited for its votes. It now sends a `LostDiskQuery` too, and continues once each other
  node has answered or sent a `LostDiskNotice`. A false notice hides only its sender's state.
- The test's equivocator ran the same check, and so became silent. It now ignores the proof, as an attacker would.

The cost falls only on such a node: beside f silent nodes it waits, as a lost disk does. A timeout in a TC is not used as a proof, because
`SignedRounds` allows for timeouts above the stored `voted_round`. A peer has a forgotten proposal in its answer only through the block's QC.

**Fixed: conflicts.** Directories of different times gave two histories, and no message. A node now compares each fetched chain and each
offered snapshot with its committed log. With a proof of a conflict it traces `commit_conflict`, and in a standing cluster it
exits with a message. At first, a snapshot above the log in both round and height replaced it. After four whole hosts returned to copies
of different times, a put that three of them had acknowledged vanished, and every command exited with 0. Two rules now stop such nodes:

- Along one log, no session's head recedes, and each block takes a round. The snapshot's anchor is compared with the committed block in both.
- That proves nothing if the abandoned history lost more rounds, and is ahead in each session that was used since. So a node of
  a standing cluster also stops if a fetched snapshot's QC has its own vote, in a round above those that it has voted in since its start. The
  quorum that committed after the restore shares f + 1 nodes with that QC, so the rest cannot commit. This proves a rollback and no conflict,
  so it is no `commit_conflict`, which would fail `agreement` within f faults. A rolled-back node that has not voted yet still catches up,
  so the stop is stored in the data directory, and each later start repeats it.

One order remains undetectable. The restored nodes commit, restart, and get the snapshot before their next vote, with no proof in
its rounds or heads. Their disks then equal those of nodes that were rolled back and have not run.

conflict-rule.md has since replaced both rules, and stops the nodes in that order too.

On four live hosts, each rule alone stopped the three nodes, and `recover` then kept their put.

**Tests.** `test_rollback_that_a_lagging_node_can_prove_keeps_agreement`, `test_node_that_is_shown_a_forgotten_vote_waits_for_the_last_peer`,
`test_nodes_with_two_histories_report_the_conflict`, `test_higher_snapshot_of_another_history_does_not_replace_the_log`,
`test_node_that_voted_below_a_forgotten_vote_stops_before_it_stores_a_snapshot`. `test_rollback_of_both_beside_f_byzantine_nodes_keeps_agreement` is
expected to fail.

**Wrong guess.** That test and `test_rollback_of_both_beyond_f_forks_the_log` isolate B 0.5 s after S. The fix above moved this before S,
assuming that B had a proof. A model's independent check restored the timing: seeds 0 to 2 still fork, because B's QC has the equivocator's
forgotten vote, but none of the restored correct node. Seeds 0 and 1 stop forking only if the equivocator abstains too.
