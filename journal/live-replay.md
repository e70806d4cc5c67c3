# Recording a live run

## Problem

Replay needs every input of every node. Stored naively, 1,000 nodes for 30 minutes are 4.5 million payloads of
560 kB. The records must also survive a kill or a power loss of any node.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Receivers store messages, without the generated commands | A header and 64 run boundaries with their signatures are about 8 kB per node-round: 36 GB. |
| Store no node's message, and take it from the sender's re-execution | Workers would wait for each other, and a sender's lost tail would make its receivers unreplayable. |
| Senders store all messages | Each reply would need a sync before it leaves. |
| The originator stores and syncs what has many receivers; receivers store the rest | Chosen. A proposal is synced anyway, so it adds one sync per view, for the last QC. |

The records share the decision trace's file, so they cost no further sync.

Any edit of any source file changes the code digest, so replay under other versions is not refused. It runs, and reports the versions only if it differs.

## Measurements

- 16 nodes, 60 s, five killed and restarted: the run and its control replay in 8.8 s.
- 1,000 nodes on 12 hosts, 120 s, with a real power loss of one host: 456 bytes retained per node-round,
  of which a quarter is snapshot chunks. Its 1.6 million events replayed in 29 s on 8 cores, which is 0.69 ms of
  CPU per node-round, against 18 ms live.
- The same for 1,800 s: 294 bytes per node-round, 1.25 GB in all, from about 10 GB of uncompressed journals.
  Its 18.9 million events replayed in 390 s on 8 cores.
- 16 nodes replayed identically with f nodes in each of nine Byzantine behaviors, with old, empty, torn and
  damaged disks, with six other fault kinds, and on `wan` with a flooding advisor.

## The rules at bfa1273

| Input | Recorded |
|---|---|
| Start or restart | Time, restart nonce, and the state recovered from the disk |
| Message | Time, sender, and the message or its digest |
| Timer | Time |
| Hint | Arrival time and bytes |

Each event also has a 16-byte fingerprint of the destinations and bytes of every message that it sent.

Large contents are stored once per cluster:

| Content | Stored by |
|---|---|
| Generated commands | Nobody. They are rebuilt from the seed. Commands that no session signed are stored in full. |
| A proposal's request boundaries and signatures | The first node that sends them |
| A proposal's header, and any message with more than 12 receivers | Its originator, which sets the frame's `is_recorded` flag |
| Any other message | Its receiver |
| Snapshot chunks, received or recovered | One file per digest, in `inputs/` |

A sender syncs its copy before it sends the message. So a receiver's record stays resolvable even if the
sender is killed or loses power. A receiver trusts the sender to have done so. That holds in every
experiment, because a Byzantine behavior changes a node's messages and not its recording. If another
program takes a member's key and sends a proposal or sets the flag without storing the content, consensus
is unaffected, but replay fails and names the message's sender.

1. It verifies each file of the live run against its digest in the manifest.
2. It divides the nodes among new processes, up to one per core. The nodes of a process advance
   together in time, and share signature checks, block validation and execution. Each node makes its own
   decisions and signs its own messages.
3. After each event, it compares the sent messages with their fingerprints.
4. It compares every decision, commit and milestone with the trace.

Replay does not repeat disk writes: a restart takes the recorded recovered state.

Signing needs the nodes' private keys, so a run keeps them in `cluster/keys/`. They are generated for
that run and protect nothing after it has ended. Only their owner can read them. Replay first compares
each with its public key, so a damaged key is a mismatch and does not fail the promise.
