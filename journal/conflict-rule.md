# When a node concludes that a peer has another log

**Problem.** 0.4.0 had two rules. One, in the node, stopped correct nodes (bug-late-response-stops-correct-node.md). The other, in the live
driver, stopped too few (bug-restored-hosts-lose-put.md). Neither had a proof.

**The rule.** A node stops only on proof that more than f nodes are faulty: something that it has verified contradicts an invariant of all
executions with at most f. `replication/conflicts.py` has the four invariants. Certificates are checked, and not their senders or times, so
no Byzantine, unsolicited or late message can stop a node within f.

## Model

A node is *faulty* if it is Byzantine, or was rolled back with its signing record and has not rejoined. A quorum has q = ⌊(n + f)/2⌋ + 1
nodes, so two share 2q − n ≥ f + 1, for every n ≥ 3f + 1. Nothing below uses more than that. A block is committed *directly* if its child
of the next round is certified (Jolteon), or if it has a commit QC (Simplex). Its ancestors are committed with it.

**Lemma.** If B is committed directly, each block that is certified in B's round or later is B or extends it.

A round has one certified block, because two QCs share a correct voter. Take the first later certified block C that does not extend B. Its
parent's round is below B's, so it entered on a TC, of a view that ends at or after B's round, that reports no QC from B's round on. In
Jolteon a correct signer of that TC voted for B's child. It votes no more in a view that it has given up, so it voted first, and reported
B's QC or a later one. In Simplex a correct signer gave B a finalize vote. It signs no timeout in that round, and holds B's QC or a later
one in each later round. So the lock rule refuses C.

## The invariants

**1. The committed blocks form one chain.** Of two directly committed blocks, the later extends the earlier, by the lemma. So a height has one
committed block, each further block takes a round, and no session's head recedes. A peer's block counts as committed only if it is the
anchor of a valid offer, or if a certified header `proves_commit` of it. A correct voter of that header has committed it.

**2. A block that is certified after the round of a commit's proof extends the committed block.** A node's last committed block is either
committed directly, and this is the lemma, or it is a snapshot's anchor A. Then the offer's certified header H carries the execution of a
directly committed block D that is A or extends it, and D's round is below H's. The lemma for D covers each round above H's. It says nothing
of the rounds between A and D, which was the bug.

**3. A node holds each block above its tip that it has voted for, unless it abstains in that round.** It is checked for the highest QC, and for
the QC of an offer whose anchor is missing, once the restart query has ended.

- *A vote from before the start,* in view w. A quorum stored the certificate by which that vote's round began, so it was in view w − 1 or
  later. It shares a correct node with the quorum that answered the query, so the node abstains through view w. If the query ended because
  every other node had replied, one of the q − f correct signers has answered, unless more than f disks are lost or rolled back. A node
  rejoins on a QC above those rounds. So its highest QC is above them too, and by invariant 2 it has the anchor of any offer below them.
- *A vote since the start* was for a block of the tree. A commit and the pruning drop only blocks below the tip. A snapshot drops only blocks that
  do not extend its anchor, which by invariant 2 are not above its QC, and the node adopts that QC. A voter of an offer's header has
  executed its anchor, so that is not missing.

**4. At most f nodes say that they have stopped or were rolled back.** By induction no correct node stops, so each `ConflictNotice` is from a faulty
node. A node counts rollbacks only while it is *suspect*: it has not rejoined, a QC has shown it a forgotten vote, and it needs a snapshot.
It counts itself, and the replies to its own nonce. So each counted node was faulty during this one restart, and hosts that are restored
one after another are not added up. For f ≥ 2, this takes f + 1 faults during one restart for f + 1 at once.

## A suspect

A suspect's disk equals that of a node which has committed since its rollback. So it asks all nodes, and fetches no snapshot until it knows more.
A peer *holds* the chain if it has the suspect's highest QC's block, and has voted for a block at or below its tip since its last fetched snapshot.

- If n − q + 1 peers hold it, every quorum has one of them, so none has committed anything else. The suspect catches up. Within f this happens: the
  last QC has q − f ≥ n − q + 1 correct voters, and the correct nodes continue without the suspect.
- If more than f nodes are faulty, and q lack the chain, it stops.
- Otherwise it keeps its log and asks again. Nothing has to survive a restart.

## What it detects beyond f

A quorum L was rolled back, and has committed a put. The abandoned history has a higher QC, whose signers include a set S of f + 1 or more
nodes of L. Its blocks either contradict invariant 1 or 2, or are pruned, so that a node of L needs a snapshot to vote in it.

- A node of S that has rejoined stops at that QC, by invariant 3.
- One that has restarted stops too, if its query has ended without that QC. Otherwise it becomes suspect. Only the n − q nodes outside L can
  hold the chain, so it waits, and stops once the nodes of L have answered.
- For n ≤ 3f + 2, q = n − f. So the nodes outside S are no quorum, and nothing more is certified.
- For n = 3f + 3, the others are a quorum. The nodes of S tell them, and f + 1 notices stop any node. A process stays, and repeats its notice, while
  it knows of f + 1 stopped nodes and the rest is a quorum. Otherwise it exits after two base timeouts. Each later start repeats this.

A stopped node signs and installs nothing. Any other node that has voted since its last checkpoint copies its data before a snapshot replaces it.
The voters of L's last QC have, so each of them keeps the put. `recover` reads these copies and the stored findings.

**Open.** This argument fixes one QC. If the surviving hosts stopped at different QCs, S depends on which one a node sees first. At n = 7, nodes that
fetched the snapshot on a QC without their votes then saw their votes in a later one, were no suspects any more, and formed a quorum. A model that
attacked the rule showed that on live nodes. It is detectable: such a node should stay suspect until it has rejoined, across restarts too.
`test_nodes_that_meet_two_abandoned_qcs_in_turn_do_not_extend_them` is expected to fail.

**Open, too.** At n = 3f + 3 a suspect only polls. If the rest of L starts later, it can fetch the snapshot, form a quorum and vote between two polls, and
then answers that it holds the chain. The same model saw that in 3 of 9 live runs. A node should not count as a holder of rounds that its replaced
log skipped. The schedules exempt this order, and it has no test yet.

## What remains undetectable

Take n = 3f + 3, and let all of S be down or cut off when the others meet. In a second execution nobody was rolled back: S and the
n − q other nodes ran on from L's log while the rest of L was cut off, and then S was cut off. If the snapshot's round, height and session
heads are all ahead, the rest of L has the same disks in both, and gets messages that differ only in digests of pruned blocks. It is a
quorum with the others, so it must commit in the second execution, and therefore does in the first. If S then returns without its votes in
the current certificates, it equals a lagging node. In this order a get can miss the put.

The disks together still show it, as a model that attacked this rule noticed. A snapshot's round is certified, so at most n − q correct nodes have
a replaced log that skips it or a current disk that ends before it, and the q voters of L's last QC all do. If more than n − q + f have, `recover` lists their history. It can until two more
snapshots have replaced such a node's log. Running nodes do not compare these rounds, so S's return stops nothing.

The same holds for any n if S is rolled back once more, or loses its disks.

## Options

| Option | Result |
|---|---|
| Accept only solicited responses | The response that stopped a correct node was solicited. A sound rule needs no such filter. |
| Compare only committed blocks | Reasoned: a halted Simplex chain can end before any header proves the commit. Invariant 2 stays, with the right round. |
| Stop at any forgotten vote | One restored host is within f, and must catch up. |
| Invariant 3 for rejoined nodes only | Built first. A restart of all hosts, the likeliest order, then lost the put in service, at every n. Hence the suspects. |
| A suspect installs the snapshot, and stops if f others say that they were rolled back | Built next, in 01766342. A model that attacked it found two bugs. One restored host of three stopped a healthy quorum, and `recover` advised its stale image. And suspects that installed and restarted in turn forgot their suspicion. |
| A peer holds the chain if it has voted since its snapshot | Failed in 1 of 5,000 schedules: a node of L voted for a child of the abandoned tip, which needs no quorum. |
| Wait for n − f nodes before each snapshot | Not built. It closes the order above, but a cluster of three hosts could then not use a snapshot while one is down. |
| An accumulator of block digests in each header | Not built. It would link every snapshot, but changes headers and snapshots, and each node would keep a digest per block for ever. |

**Wrong guess.** A suspect counted itself twice if a notice came from its own address. The schedules found that within f.

## Cost

- If a quorum of nodes returns to images that are a snapshot behind a surviving host, the cluster now halts for a `recover`, even if they have
  not run. Their disks do not show that. Within reach of blocks, they still catch up.
- If more than n − q + f nodes return to images one after another, their replaced logs look like a second history, and `recover` asks for a choice.
- A suspect waits for n − q + 1 peers, and starts its download up to a quarter of a base timeout later.
- A standing node copies its data once per fetched snapshot, and keeps two such copies. At first a full volume then stopped a node that had only
  lagged. It now drops its copies, and makes none, while less than three times its data is free. Such a node can lose a put beyond f.
- Frames have version 5, because a node of 0.4.0 would count no notice. So all nodes and clients upgrade together. A node's data has version 6.

## Tests

`tests/support/conflict_schedules.py` draws schedules for both protocols and n = 4 to 9. Half stay within f, with late and unsolicited
responses and false notices. The others roll back a quorum, let the hosts return in a random order, and follow what `recover` prints.
A fiftieth of the schedules of `gact explore` now delays a response with an anchor's rival, at n = 7 to 9. With the old bound, 9 of the first
50 of those fail, and none with the new one. Their times fit Jolteon only: in Simplex the lagging node's own failed views shift them.

| Run on 32 cores | Result |
|---|---|
| 5,000 scripted schedules at b4e1eea5 | 2 failed, which with the attacker's finds led to the suspect's query |
| 20,000 at 449a9afd | None failed. 3,633 reached an anchor with a later rival. In 6, only an explicit `--restore` of a replaced log kept the put; `recover` has listed such logs since. |
| `gact explore`, 5,000 per protocol at b4e1eea5 | No violation. This was before its late responses. |

After the first run we corrected one assertion. It had required each restored node to keep the put. A node outside S may fetch the halted abandoned
history, so it now requires that no QC extends that history.

In those runs the abandoned history was meant to lose views by dropped proposals, but nodes fetched them. So the rounds exposed the conflict
more often than intended. The schedules now drop votes, and 120 of them have passed.

A model that reviewed these schedules found the relaxed assertion as strict for reads, which need a new QC. It listed what they do not show: they accept a halt in which no node
has stopped, exempt each disturbed order at n = 6 and 9, use one set of writers, start every node before `recover`, issue no get, and choose a history by knowing the answer.
