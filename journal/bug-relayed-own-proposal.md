# A replayed proposal failed `durability`

Found by a model's independent test of the advice, with `gact explore --seed 88123`.

**Symptom.** A node restarted with an empty disk, and a Byzantine node replayed its old proposal to it. The check reported a proposal
that left before its sync, although nothing was signed.

**Cause.** The trace records `SentProposal` whenever a node passes a header of its own to the relay. The checker compared every such
record with the proposed round on the current disk.

**Fix.** Only a node's first record of a round and digest needs a sync. The fix is in the checker, so it also applies to stored traces.
Timeouts are never relayed, and their rule is unchanged.

**Test.** `test_only_the_first_copy_of_a_proposal_needs_a_sync`

**Cost.** The checker keeps one set entry per proposal.
