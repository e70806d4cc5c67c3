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
  forfeits the committed rounds that are over eight rounds old, so the states merge again. Forfeiting uncommitted ones
  halted the cluster: at a round interval of 10 ms, each query for a skipped round's finalize vote came too late.

## Comparison with the published rules

A model that wrote none of the code compared it with the protocol's five steps. **The paper's own text was not available.** The sources were the authors' description from
simplex.blog, as the README of `Steve973/simplex-consensus-protocol` reproduces it, with Chan's answers to questions; and another implementation's table of quotations from
the paper's section 2, which also states Lemmas 3.2 to 3.6. The two agree. The paper's proofs were not read.

| Published rule | Here | Consequence |
|---|---|---|
| A quorum is 2n/3 | floor((n + f)/2) + 1 | Two quorums share f + 1 nodes for every n. |
| The leader of iteration h is a hash of h | A seeded permutation, a substitute, or an elected nominee | The published expected latency does not apply. The progress deadline has its own proof. |
| The leader extends any notarized chain, with a dummy block for each skipped iteration | It extends a QC at least as high as each that the entry TC reports | Stricter: a QC that a timeout reports is never skipped. |
| Vote for the first valid proposal only | The same, and not after a timeout | Stricter: the published rules allow that vote. |
| After 3Δ, vote for the dummy block | A timeout, after an adaptive time; or at once on a signal certificate or the leader's abstention | Agreement does not depend on when a timer fires. |
| On a notarized chain of length h, enter h + 1 and send the chain to all | Only the leader broadcasts the QC. A lagging node gets it from a header or a collector, and fetches the blocks. | Nodes do not enter a round within δ of each other (Lemma 3.4). |
| Then send `finalize h`, unless the timer has fired | The same after a QC, with the block's digest, after a sync; also later, on a query. None after a TC. | A round with a TC can get no commit QC anyway (Lemma 3.3). |
| Commit on 2n/3 finalize messages and the notarized chain | The same, as one aggregate from the leader | 5δ instead of 3δ (Lemma 3.5). |
| No crashes | Each vote follows a sync, and a restarted node forfeits the rounds in which it abstains | |

Consistency rests on two lemmas, and the code keeps both. *One block per round gets a QC* (3.2), because `sign_vote` raises `voted_round`. *No round has both a commit QC and
a TC* (3.3): a timeout raises `forfeited_round`, which a restart restores from `voted_round`, and a finalize vote follows a synced entry into a later round. The signing record
has `entered_round`, so it also reveals a rollback to just before that sync. That matters for the round's leader, whose voted and proposed rounds do not change there.
The step from these lemmas to consistency differs, and is the induction under "Skipped rounds"; `merge_certificates` supplies its premise that a TC counts only with a QC as high
as those that it reports. The comparison found no defect. The protocol is Simplex's commit rule on Jolteon's view change, so its latencies are not those of the published one.

## Results

The night's scenarios at 150 nodes, with every time divided by 10, one seed and no forks, at df551758. No promise failed, and every
command was acknowledged. A cell has the mean latency in ms without advice, with `good`, and with the scenario's other advisor.

| Scenario | Other advisor | Jolteon | Simplex |
|---|---|---|---|
| `steady` | `flapping` | 638, 638, 638 | 282, 280, 282 |
| `leader-failures` | `halve-timeouts` | 727, 707, 727 | 360, 341, 360 |
| `fifth-crashed` | `faulty-leaders` | 734, 671, 733 | 338, 313, 352 |
| `disk-failures` | `flapping` | 803, 824, 803 | 393, 394, 393 |
| `silent-nodes` | `adaptive-adversary` | 763, 691, 752 | 385, 361, 409 |
| `byzantine-leaders` | `faulty-leaders` | 931, 1,004, 956 | 480, 464, 569 |
| `forged-messages` | `split` | 1,498, 1,464, 1,483 | 1,830, 2,987, 2,190 |
| `bursts` | `starve-batches` | 1,242, 1,167, 1,242 | 2,057, 2,244, 2,057 |
| `region-outages` | `halve-timeouts` | 1,535, 1,534, 1,535 | 3,007, 2,934, 3,007 |
| `withheld-data` | `eclipse` | 1,611, 1,658, 1,542 | 4,406, 4,567, 3,840 |

The rise under `good` in `forged-messages` is unexplained, and has no replicates.

**Cost.** These are ratios of Simplex's CPU time to Jolteon's, for a run and its checks with `good` on `lan`, in alternating runs on a busy host.

| Nodes | 300 s, at b7a0fd84 | 200 s, at df551758 |
|---|---|---|
| 150 | 1.56, 1.35, 1.73 | 1.43, 1.55, 1.03 |
| 1,000 | 1.59, 1.59, 1.38 | 1.31, 1.99, 1.62 |

The target of 1.5 is missed at 1,000 nodes. A round has about twice the messages, and records 5 to 9 steps for its QC instead of 3 to 4. Sending the
commit QC only to the next leader would save n messages and three recorded steps, but a crash of that leader would then delay the commit. It was not tried.

## The clients' assumptions about views

Two rules of the clients' uploads counted views, and meant four rounds.

| Change | Case | Before | After |
|---|---|---|---|
| A session is late after four rounds, not one view | Median latency on `wan` with 16 and 150 nodes | 11.9 s and 2.3 s | 5.0 s and 1.8 s |
| A leader holds uploads for four blocks, not one | `tests/explore/late_uploads_in_simplex.toml`, longest wait of a session | Over 280 s | 105 s |
| It holds them without a limit | `tests/explore/held_uploads_in_simplex.toml`, the same | 408 s | 201 s |

The last change costs throughput in the first of those overloaded schedules: 42% of the load is acknowledged in 600 s, instead of 94%. It was kept because
`progress` is a promise. Offers that last four views, and uploads to later leaders, did not raise the throughput reliably. Without the TCP model, Simplex has the lower latency on `wan` too:
864 against 1,050 ms. The rest of the gap is therefore the slow start of each new leader's connections.

## What failed

- A trailing `commit_qc = None` in `Header`, with `omit_defaults`: msgspec 0.23 encodes it in an array-like struct anyway, so
  every stored block's digest changed. `CommittingHeader` is a subclass with its own tag.
- The model `stale-leader` does not expose a skipped lock check under Simplex in two phases. Voters have committed the block
  that the stale twin displaces, and no longer hold its parent. A simulated run with three faulty leaders in a row does.
- Phases of whole round intervals never separate a QC from its finalize votes. The model `cut-rounds` does.

## The whole scenarios

**Cost.** `night/steady.toml` with `good` and its checks, for 30 minutes at e46c3b79. Both protocols ran at the same time on a busy host. The cells are CPU seconds for seeds 961 to 963.

| Nodes | Jolteon | Simplex | Ratio |
|---|---|---|---|
| 150 | 25.3, 22.1, 24.6 | 32.5, 28.6, 31.5 | 1.28, 1.29, 1.28 |
| 1,000 | 44.4, 40.2, 39.7 | 55.1, 60.2, 57.9 | 1.24, 1.50, 1.46 |

One run at 692fc0cb had 1.54 at 1,000 nodes. The durability checker then looped over the sync of each finalize vote, which took 5% of a run, and now takes 0.5%. The rest of the profile is flat.

**Verdicts.** `examples/protocols.toml` with seed 971 at 1a2bf0f7, with forks. No promise failed. A time limit stopped the trials of the four experiments that are marked unfinished. A cell has the
control's mean latency in ms, and its ratio under `good` and under the [other advisor](#results). An experiment without a remark is `unharmed`.

| Scenario | Jolteon | Simplex |
|---|---|---|
| `steady` | 645; 0.99, 1.00 | 292; 1.01, 1.00 |
| `leader-failures` | 687; 0.97, 1.00 | 325; 1.01, 1.00 |
| `fifth-crashed` | 656; 0.98, 0.98 | 288; 1.02, 1.02 `harmed` in the peak latency |
| `disk-failures` | 861; 0.99, 1.00 | 561; 0.89 `harmed` in the node lag, 1.00 |
| `silent-nodes` | 678; 1.00, 0.96 | 298; 0.98, 0.98 |
| `byzantine-leaders` | 932; 0.90, 1.01 | 495; 0.72, 0.97; both `harmed` in the stall time |
| `forged-messages` | 1,192; 0.73, 1.01 `inconclusive` | 8,776; 0.69, 0.87; both unfinished |
| `bursts` | 1,181; 0.95, 1.00 | 1,924; 1.00, 1.00 |
| `region-outages` | 1,818; 0.86, 1.00 | 2,817; 1.15 unfinished, 1.00 |
| `withheld-data` | 1,439; 0.93 `harmed` in the commit gap, 1.00 `inconclusive` | 2,567; 1.00 unfinished, 0.99 `inconclusive` |

The harms were not examined one by one. Under forged messages, Simplex falls behind while faulty leaders answer probes and fail their views. The likely cause is that a timeout
then follows every two blocks, instead of every eight.
