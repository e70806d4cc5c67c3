# First starts, rejoins and the recovery of a halted cluster

## Problem

Two ordinary procedures left the fault bound without a warning.

- `cluster create` wrote `uninitialized/N`, and a node's first start removed it. A host that was set up again from the same
  copy found the marker, and started with an intact empty disk. With one node down and one that forgets its votes, the log forked.
- `cluster up` returned 3 s after any node had committed. A rejoin takes two views, which is longer at the default timing. A rolling
  wipe therefore lost a second disk before the first had rejoined, and two lost disks of four never rejoin.

## First start

| Option | Outcome |
|---|---|
| A marker in the directory | The fork above. Anything in the directory is copied with it. |
| Ask the peers, and start as intact if none shows a signature | A Byzantine leader can withhold the only certificate. It is kept as a second check. |
| Bind the signing record to its inode, so that every copy counts as lost | Not built. It would also catch a copy of a host that has run. But inode numbers do not survive a restart on every file system, and then a power loss of all hosts would halt the cluster. |
| An option, `--first-start` | Chosen. `create` followed by a plain `up` no longer starts a cluster, also on one host: a fresh copy would answer from an empty log. |

The peers' check was weaker than expected. Peers show their highest certificates, and a cluster that has continued without the
node no longer has its signature in them. That is the common case of a replaced host. Refusing whenever a peer shows any QC would
fail a script that starts all hosts at once, for the last host. Always joining as a lost disk would halt a new cluster whose
Byzantine nodes go silent before its last host starts. So a late node joins as a lost disk only if a quorum answers, which is
when it can rejoin. Otherwise the operator's declaration stands.

## Waiting in `up`

`up` reads each node's `genesis`, and counts a rejoin once the status is `intact` and a block has committed after that. The second
condition shows that the write has returned. Nodes with intact disks still get only 3 s, because the specification may make them
silent or partition them. A failure no longer kills the started nodes: a lost disk can only rejoin while it runs.

The first check of a corrupt key was in the key loader. Replay uses that loader too, and reported bad input instead of changed
evidence. The launcher has the check now.

## Recovery

| Option | Outcome |
|---|---|
| Mark the lost disks intact | The same fork as the marker's. The model check finds it at depth 2. |
| Keep the highest committed block | Loses acknowledged blocks, whose QC only the lost leader had. The model check finds that too. |
| An epoch number in every signed statement, and a trusted first QC in the configuration | Not built. It keeps the keys, but adds cases to the verifier, the genesis block, the catch-up and the clients. |
| A new cluster id and new node keys, with which the command certifies the kept state | Chosen. The protocol is unchanged: to a node, the epoch's start is an ordinary checkpoint. Like `create`, it puts all node keys on one machine. |

A snapshot exists only at heights that the state machine chooses, so the command executes empty blocks up to the next one.
Heights therefore jump, by 747 in the run below.

An acknowledged block is on a quorum's disks, so k intact disks hold at least k + q - n copies, f of which may be Byzantine. At n = 3f + 1,
only k >= q excludes a loss, and such a cluster is not halted. So nearly every real recovery needs the confirmation. The message
says how many intact disks would have to be false, which is what the operator can judge.

Moving the old files aside would need a journal to be crash-safe. The new epoch gets its own subdirectory instead, and the rename of
`cluster.json` is the only step that has an effect. On several hosts that subdirectory holds no disk, because it is copied.

A wrong guess in the model: it first delivered the old epoch's messages under their senders' ids. Their shares are invalid in the
new epoch, so correct nodes banned each other, and one schedule of 6,096 never recovered. Real connections are keyed by the cluster id,
so only a Byzantine node can replay those messages, and the model now does that.

## Results

| Check | Result |
|---|---|
| `operator` model, depth 2, all four positions | 6,096 schedules and no violation; 5,467 recover the cluster, and 258 lose a block, always announced |
| The same at depth 3 | One violation, below. The 14 roots before it passed (101,360 schedules), and the last two passed with its fix (14,480). |
| Live, 34 nodes, 200,000 preloaded keys, 1,000 concurrent puts of 1 kB; all killed under load and 22 disks deleted | `up` failed after 6 s and named the halt. After `recover`, all 24,000 acknowledged values were read back. |
| A second recovery of those 34 disks | 2.2 s of user CPU time, and 11 s on a saturated machine |

The violation at depth 3 needed no operator step, and 66a7e1c has it too. A node was isolated for two view changes, and then caught up to
the end of a chain that its peers had retained for another node. Its next query fell back to the height after its committed block, which that
chain still held. Every peer resent that one block, renewed the chain's lease and never offered a snapshot, so the cluster halted once the
twins stopped. A retained chain now serves only blocks that extend the asker's tip.
