# A second protocol behind one interface

## Problem

Every result held for one variant of Jolteon, so no finding could be attributed to advice rather than to that protocol.
73 files imported `gact.consensus`, and 58 used the four-round view.

## The seam

| Option | Assessment |
|---|---|
| A whole step function per protocol, with its own headers and certificates | It fits any protocol. Catch-up, payloads, restarts, storage and the clients read headers and QCs, so each would need a second version or an adapter. |
| Simplex on Jolteon's round numbers, one round in four | Nothing outside consensus changes, but hint ages, streaks and waits count rounds and would be wrong by a factor of 4. |
| Shared certificates and view changes, with a commit rule and hooks per protocol (chosen) | Simplex takes about 400 lines and inherits the restart rules. The interface fits only protocols that chain blocks by QCs, and so no DAG protocol. |

Messages form one closed union, because the decoder needs one. Their sizes, costs and traffic classes are therefore tables
by message type in the runtimes, and not members of `ConsensusProtocol`.

The guard's constant for "a view" had two meanings. One is a leader's term, which decides when a nominee is named and when a
view is complete. The other is a span that smooths measurements. With a span of one round, every block would have been the
congestion window's small probe. `SPAN_ROUND_COUNT` stays 4 in both protocols.

Each step of the seam kept the four pinned trace digests.

## Simplex

The rules follow the authors' summary at simplex.blog and the description in TON's documentation. The paper was not available.

- **Skipped rounds.** Simplex needs a certificate for each round that a block skips. Here a timeout reports the sender's
  highest QC, and a block after a TC extends one at least as high. If round k has a commit QC, it has no TC, so a correct node
  passes k only with a QC from k on, by induction over rounds. Every later TC has such a signer. A header has constant size.
- **Collectors.** The block's leader collects both kinds of vote, so one correct leader suffices to commit, and a faulty
  collector is a faulty leader. Separate collectors would make a round depend on two nodes.
- **Two collections.** Faulty nodes can supply quick votes and no finalize votes. A distant correct node's finalize vote may
  then arrive after the leader has led again. With one collection per node, no block would ever commit in a small cluster.
- **The commit QC in the header.** A header's execution digests must follow from the chain: read proofs, snapshots and
  catch-up rely on that. Without the commit QC in the header, a voter that missed it could not check them.
- **The second sync.** A node that finalized round r and forgot its QC would restart in r, and time out there. Restarted nodes
  must sign timeouts while they abstain, so the QC is synced first.
- **Late QCs.** A QC that follows the timeouts forms no TC, so the baseline never backed off, although nothing committed. In a
  view of one round, such a QC now lengthens the timeout by a step.
- **The progress deadline.** Advised faulty leaders can complete views without a commit, so the deadline waits for a correct
  leader of a reserved view.
- **Equal states.** A node's last forfeited round would tell it apart from the others for the rest of the run. Each node
  forfeits the rounds that are over eight rounds old, so the states merge again.

## What failed

- A trailing `commit_qc = None` in `Header`, with `omit_defaults`: msgspec 0.23 encodes it in an array-like struct anyway, so
  every stored block's digest changed. `CommittingHeader` is a subclass with its own tag.
- The model `stale-leader` does not expose a skipped lock check under Simplex in two phases. Voters have committed the block
  that the stale twin displaces, and no longer hold its parent. A simulated run with three faulty leaders in a row does.
- Phases of whole round intervals never separate a QC from its finalize votes. The model `cut-rounds` does.
