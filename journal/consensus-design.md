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
from the last block of a response that did not move its tip. Both cases are in `tests/replication/test_sync.py`, and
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

## The rules at a10a56b5

| Event | Response |
|---|---|
| A node's pieces stop arriving | It asks other groups twice for the missing pieces, and then for a whole copy. |
| Half of the leader's group lacks pieces, or the QC is overdue | The leader sends parity on unused stripes, and next time uses other roots. |
| A root or a relay is absent from the parent QC | The stripe's relay in another group of the region does its work too. |
| A view commits nothing | The next leader adds parity for a loss of a third. |
| Two views commit nothing | A block of one request goes in whole copies, as the capacity condition assumes. |
| Advice names peers | They become second roots of up to a quarter of the stripes, and replace no root. |


| Resource | Bound |
|---|---|
| Votes and timeouts | One per sender; nothing is buffered for future rounds |
| Uncommitted blocks with a payload | Eight deep, and two per round from an equivocating leader |
| Pieces | Those of four rounds, in one encoding each; one answer per member and round |
| A session's pending commands | Its share of `mempool_bytes`, and at least `max_run_bytes` |
| One `Submit` | 1,024 requests; a node ignores further ones |
| Read results | 8 MiB per session and block; the client library repeats further gets |
| Read results of a block | 64 MiB; a node does not vote for more. The block then counts as full, and the sessions take turns. |
| Retained read results | The latest 8 to 32 blocks' per session, as references if they exceed twice their block. A snapshot drops those that precede the previous one and are over 64 blocks old or beyond 32 MiB. A restart keeps those after the checkpoint. The client library repeats a get whose result is gone |
| Unsent read results, live | Above 64 KiB, references to the store, copied 128 KiB at a time as the socket drains. If they would keep an old snapshot in memory that is larger than all of them, they are copied within 5 s |
| A header | Digests of 32 bytes, eight recent leaders, and certificates of bounded size |
| A request of the client library | 32 KiB or a single command |
| Blocks without a parent | 128 uncertified ones, up to 8 × `max_block_bytes`; certified ones up to 16 × `max_block_bytes` |
| Committed blocks | Those since the last snapshot; two older snapshots while peers fetch them |
| Serving lagging nodes | Half of the bandwidth, up to 256 MB/s; eight queued queries and one keepalive per member |
| Copies of a fetched block of 64 KiB or more | A source first announces the block's certified header. The node then asks no other source until the measured rate would have carried the block twice, which takes several round trips even on a fast link, for at most 20 ordinary waits for a sync response. It measures the link with keepalives to other peers, whose responses have 8 to 512 KiB of padding. If QCs form before the first measurement, it asks until three sources have announced the block |
| The wait for a sync response | The longest round timeout, or three base timeouts if that is longer; up to five times that on a link that was measured to need it. While no QC forms, other sources are asked after the shorter time |
| Fetched blocks that the node already holds | On a link that was measured as slow, each adds eight times its transfer time to the wait for queued proposals, and a late proposal adds at most as much, until that wait is twice its delay. The wait also applies to a withheld proposal, and does not shrink while the link stays slow. It lasts up to the time of 16 MiB. The wait ends while no QC forms, or after two longest waits for a sync response without progress |
| Time for parsing, decoding and handling a member's messages, live | Sessions' messages precede those of nodes, and timers, for up to 1 s at once and three quarters of the time. Within each group, waiting senders get equal processor time. A message counts for at most 0.25 s. A waiting connection is not read, and loses nothing |
| Time for one member's malformed or padded messages | 1/(8n) of a live node's time; beyond that, all of its messages are dropped |
| Partly received frames | From nodes, f + 4 largest frames, of 65 MiB by default; from sessions, four more in order of arrival, and four for those that overtake them within 11 s |
| Restart queries and probes | 16 per member and base timeout |
| Inbound connections | One per member |
| Half-closed connections | One per member |
| A connection that brings no byte | 35 s; 20 s after a message was sent on it. Both grow by up to twice the handshake's round trip. |
| A connect | The longest round timeout, and at least 3 s; a second attempt runs beside it, renewed every 3 s |
| A frame | `max_block_bytes` plus the larger of that and 8 MiB, plus 1 MiB |
| A send queue | 8 MiB plus two frames |
| Unauthenticated connections | The number of members plus 64, for 15 s each, or up to 10 s beyond a longest round timeout above 10 s |

## The rules at 87b7b85d

If the QC is overdue, the leader repeats the header. A node that missed the block then fetches it, and one that has
voted repeats its vote.
