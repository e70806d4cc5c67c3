# Where the consensus departs from the starting design

The starting design was Jolteon with four-round views, collectors for timeouts and a nominee in the view's last QC.
Writing it down as code showed these gaps. Each was found by reasoning before the first run, unless a number is given.

## A mid-view QC did not name an advised leader

"Signed by the leader that the block's entry certificate names" works for a view's first round. In rounds 2 to 4 the
entry certificate is an ordinary QC. Counterexample: node X restarts in round 6 of a view whose advised leader is A and
whose baseline leader is B. It adopts QC(5), which names nobody, so it expects B and refuses A's blocks.

| Option | Problem |
|---|---|
| Take the leader from the parent block's proposer | A node without the parent cannot verify a header, so it cannot bound what it buffers; nor can a client check a redirect |
| Carry the view's first entry certificate in each header | A second aggregate in each header |
| **An advised leader names itself in rounds 1 to 3, and all voters endorse it** | None found; the collector refuses plain votes there, so that f nodes cannot dilute the majority |

## "The following collectors" made recovery depend on the outage

If each retransmission goes to the next collectors, a node at attempt 1,000 and a restarted node at attempt 0 address
disjoint sets. With 8 collectors per attempt and n = 1,000 they can need 125 intervals (62 s) to meet. From the third
attempt, half of the destinations now cycle through the first 12 collectors and half through all nodes.
`test_nodes_with_different_attempt_counts_meet_at_a_collector` and
`test_view_changes_when_all_near_collectors_are_dead` cover the two halves.

## A TC could cost f pairings

A TC has one signer group per reported QC round. f nodes that each report another old round make every node compute
334 pairings. A TC now has at most 8 groups. A collector answers a low report with its own QC, so correct nodes converge.

## A TC without its QC failed the next view

A faulty collector can send the next leader a TC with a lower QC than the TC reports. The leader enters the view and
cannot build a block that anyone may vote for. A node now ignores a TC until it holds a QC as high as the reported ones.

## Announcements could be quadratic

"A collector with too few timeouts broadcasts its certificate" lets f nodes that send timeouts to everyone cause n
broadcasts. Only a stalled node that is one of the first 12 collectors, or that holds more than f timeouts, announces.

## Uneven rounds

Broadcasting the view's last QC at once gives followers rounds of 778, 400, 400 and 22 ms. Options: hold the QC for all
nodes (clients then miss the new leader's first block); skip the broadcast if the next header is seen (a faulty next leader
that shows its header to the old leader alone then costs two timeouts); **send it to the next leader and the clients at
once and to the others at the round's start**. Rounds are also paced after a TC: otherwise a 1 ms timeout with the guard
off runs views at network speed, which says nothing more about the storm and multiplies its cost.

## Pruning before the snapshot is certified could deadlock

A snapshot's digest appears in a header two rounds later. If nodes prune at the snapshot and the cluster then needs a
lagging node for its quorum, that node can get neither blocks nor a checkable snapshot. Nodes now save and prune when the
digest is certified, and store the certified header with the snapshot.

## Acknowledgements are cumulative

A header carries a Merkle root of the session heads, and runs are hash-chained, so the latest commit certificate
acknowledges every earlier run. No node stores old certificates for retries. Writes are answered one round before reads,
because read results need the next certified header.

## A healed partition cost one more timeout

Found by `test_recovery_time_does_not_depend_on_the_outage`: 3.2 s to the second commit, against the expected 1.5 s.
The leader held a QC that nobody else had. After the heal it moved the others into the view's next round, which restarted
their timers, although all had given up that view and could not vote. A node now keeps retransmitting its timeout until
the view ends. Resuming one resend interval after the round's start gave 1.7 s, still a failure; resuming at once gave
1.6 s, because the empty round still delayed the next view by one interval. Only a header now postpones either.

Two other first-run failures were errors in the tests: one counted the next proposal among the view-change messages, and
one inferred the relay choice from fetch requests, which also occur for one round after a relay is replaced. They now
count the right messages and read the relay lists themselves.

## Block sync could repeat one request forever

Found by the independent audit, after 20,000 small random schedules had passed: their blocks are tiny, so one response
always held the whole chain. A response holds 4 MiB, which is one block when a backlog drains. If the requester already held
that block, it skipped the block's QC too; if its tip was on an abandoned branch, each response started again above its
committed height. With f other nodes down, nothing committed again. A node now applies the QC of a known block, and continues
from the last block of a response that did not move its tip. Both cases are in `tests/consensus/test_sync.py`, and
`gact explore` now draws block size limits small enough for one-block responses, and crashes that never end. Its drain
also ended before the `progress` deadline, so it could not have reported a stall at all; the limit is now 600 s.
With the fix reverted, the first attempt at these changes found nothing in 1,500 schedules. With 300-byte commands and up to
nine faults, it finds the stall in schedule 285 (full guard).

## The rules at bfa1273

The leader verifies the aggregate, not each share. If that fails, it finds the bad shares and ignores their senders
until it restarts. Each share also carries an Ed25519 signature, so a signed bad share is a proof, which the leader
broadcasts. A sender that does not sign its bad share is found by each leader with Ed25519 checks alone.

The baseline order is round-robin over a permutation drawn from the seed. In a view's last round, the leader may name
the nominee that its guard gave it. A voter's signature says whether its own guard gave the same nominee, and the vote
counts either way. The nominee leads the next view only if more than n/2 votes in that QC endorse it. It then names
itself in the other three rounds, so that every QC names the next round's leader on its own. Every correct voter endorses
it there and more than f endorsements suffice, so the leader cannot pass as a baseline one by selecting votes.

After a TC the leader is always the baseline one. Every fourth view is reserved for the baseline, on a rotation of its
own, and a leader cannot nominate itself. Voters enforce both rules, which bound stalls and censorship under any advice.
Safety does not depend on the leader being unique.

The leader gives its view's last QC to the next leader and the clients at once, and to all other nodes when the next
round starts. Clients reach the new leader before its first block, and followers see rounds of equal length.

| State | Bound |
|---|---|
| Votes, timeouts, deferred payload queries | One per sender, for the current round or view. Nothing is buffered for future rounds. |
| Blocks of an equivocating leader | Two per round, and any that are certified |
| Mempool | `mempool_bytes` / `session_count` per session, and at least `max_run_bytes` |
| Blocks whose parent is missing | Eight uncertified ones. Certified ones up to 16 × `max_block_bytes` (at least 64 MiB), plus 4 MiB per chunk of the last snapshot fetched. |
| Uncommitted blocks with a payload | Eight deep on a branch, and those of eight views after the highest QC. Branches that end over three views before the highest certified block are dropped once a node holds more than 16 blocks. Each further failed view adds only empty blocks, until the next commit. |
| Committed blocks | Those since the last certified snapshot, and six before it. Up to two older snapshots with their blocks, while peers fetch them. |
| Queued sync queries | Eight per member |

A block must be empty if 8 views in a row have failed, or if it has 8 uncommitted ancestors.
