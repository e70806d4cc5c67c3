# Trace format

## Problem

A full-size run has 4.5 million node-rounds, each with seven records (delivery, arrival, observation, outcome, sync, vote, commit). A
night may retain 20 GB, about 25 MB per run or 5.5 bytes per node-round, and the simulator can spare about 2 µs per node-round for
recording. Live nodes need the same evidence written before each send, across SIGKILL.

All times below are CPU times on a shared 32-core machine whose load average was between 70 and 230, so they are high and noisy.

## Choice: a shared entry plus one integer

Nodes differ almost only in their clock readings. Each record is therefore an interned entry and one integer, and a segment stores the
distinct entries once. At n = 1,000 on `wan`, 482,002 node-rounds had about 5,100 distinct entries. One shape for all record kinds also
gave one reader, one digest and one replay comparison.

Rejected by arithmetic, not built:
- One digest per client run: 288,000 runs of 32 incompressible bytes are 9 MB per run. Runs form a hash chain, so a block stores one
  digest per session, and the recorder merges runs only where the chain really holds.
- Times for syncs and votes. Durability needs their order, not their times, and jitter is what costs bytes.
- Keeping the live journals: 1,900 bytes per node-round, or 8.6 GB at full size, mostly each node's copy of the block. They are merged
  into the simulator's archive format after the run.

| Run (sim, good advice, 20,000 commands/s) | Bytes per node-round |
|---|---|
| n = 1,000, `lan`, 200 s | 3.1 |
| n = 1,000, `wan`, 200 s | 4.0 |
| n = 150, `lan`, 400 s | 8.0 |

## Changes, each measured alone

| Change | Before | After |
|---|---|---|
| One packed `bytearray`, radix-sorted at the flush, instead of a list per node. Share of a whole `gact run` at n = 1,000 (py-spy, two paired runs) | 6.1%, 6.1% | 4.4%, 4.9% |
| Journal entries encoded one by one, so that compaction interns their bytes and decodes only new ones. µs per node-round to compact (50 nodes, three paired runs) | 27.0, 24.2, 24.3 | 17.8, 16.1, 15.9 |
| The cost of both on the writer's side, µs per node-round | 24.8, 24.0, 25.1 | 28.7, 24.6, 27.6 |
| Backlog and pending age as records of their own, outside `Observation`. In a view-change storm (n = 1,000, 90 s, `halve-timeouts`, guard off) they had made most observations unique. Trace size; seconds to check | 5.2 MB; 3.2 | 2.6 MB; 0.4 |
| Hashing node by node, to avoid a 12 MB temporary. µs per node-round | 0.18 to 0.29 | 0.21 to 0.24: no gain, reverted |

Wrong guess: `list.append` is cheaper than `struct.pack`, so per-node lists looked best. They keep 450,000 integer objects alive until the
flush, which then misses the cache on each of them twice, to convert and to free it.

## Details that tests forced

- The hash chain covers uncompressed bytes, which does not by itself prove that every changed byte of a zstd frame is noticed. Frames also
  carry a CRC of the stored bytes, and a test changes each byte in turn.
- The version byte is stored with its complement. Otherwise one changed byte would read as "needs another version" (exit 4) instead of damage.

## Compiled loops and other predictions

A night kept 3% more than its 4.3 GB before any replicate, and writing a trace took 0.7 µs per node-round.

**Roofline.** The digest hashes 168 bytes per node-round. BLAKE3 reached 3.7 GB/s on aligned blocks of 16 kB and 1.6 GB/s on one node's 10.7 kB,
so that is 0.05 to 0.11 µs. Four passes over seven records and zstd add 0.1 µs, and each round's entries 0.06 ms. That is 0.14 ms per round at
450 nodes; the result is about 0.24 ms. A block's 19 digests are 608 incompressible bytes, and a node's jitter is about one byte.

Bytes of a 30-minute archive, in MB:

| Coding | `lan`, n = 150 | `lan`, n = 1,000 | `lan`, Byzantine, n = 500 | `wan`, outages, n = 500 |
|---|---|---|---|---|
| Version 2: differences from the entry's largest time | 5.60 | 14.23 | 8.02 | 10.55 |
| The previous node's interval, from the better of two references by a running score | 5.07 | 9.25 | 6.11 | 11.77 |
| A stored choice among those two and six recent times of other nodes | 5.01 | 9.34 | 6.08 | 10.75 |
| Spans as columns (the gain on `lan`), and nodes visited region by region (the rest on `wan`) | 4.44 | 8.82 | 5.59 | 8.03 |

Version 2 stored one node's jitter up to three times: in its observation, its next delivery and its round time. The first replacement made `wan`
worse. Regions are assigned round-robin, so the previous node is the worst predictor; printing the times showed that only after two attempts.
The encoder finds the stride from one block's commit times, so the recorder needs no specification.
zstd's level 7 would save 3% at three times the cost, and a longer minimum match nothing.

CPU seconds to record and write the same four traces, old and new alternately, before the table's last row:

| Run | Old | New |
|---|---|---|
| `lan`, n = 150 | 0.74, 0.59, 0.86 | 0.51, 0.54, 0.36 |
| `lan`, n = 1,000 | 2.86, 4.26, 3.03 | 2.18, 2.50, 2.26 |
| `lan`, Byzantine, n = 500 | 1.27, 1.22, 1.22 | 0.83, 0.75, 1.24 |
| `wan`, outages, n = 500 | 1.53, 1.84, 1.71 | 0.98, 1.23, 1.00 |

With the last row, single runs took 0.38, 1.97, 0.86 and 1.13 s.

Failed: buffering each node's bytes so that BLAKE3 sees aligned blocks. The hash fell to 0.05 µs per node-round, but the copies and a 10 MB
temporary brought the total to 0.18 µs. Each node's records are now expanded into one small buffer and hashed unaligned.

## The rules at bfa1273

An archive frame is a zstd-compressed *segment* of about 64,000 evaluations, or of 32 to 512 per node. It holds each distinct entry once,
with the blocks' run spans as columns, and then columns of entry indexes and integers, sorted by node.
An integer is stored as its difference from a prediction, in byte planes. A time is predicted from the
node's earlier times or from other nodes' times at the same entry, and one more column stores which prediction applies. Readers hold one
segment at a time.

A node's digest is BLAKE3 over its records in order, each as the 16-byte digest of its MessagePack entry and its 8-byte integer.
`trace_digest` covers all node digests, so it depends neither on segment boundaries nor on the compressor.

## The rules at a10a56b5

The trace never holds commands: in an experiment, the seed determines them. A hint is stored whole within the limits per
call. A shortened one ends with a newline, its decoding error, and the line's length and digest. An outcome's
`excess_packs` hold the lines that the node rejected undecoded, each as its difference from the previous one
(`evidence/packed_lines.py`). The log of answers, of version 4, has the same shortened forms, a throttled answer as
consecutive parts, and the indexes of lines that were written between two answers.

The clients' evidence has version 3. Versions 1 and 2 are read too, with the load that their seed gave then.

A live node appends to `trace/node-N.journal` before it releases an event's messages, and syncs that with each vote.
After a real power loss, it moves a torn frame to `node-N.OFFSET.discarded`. A standing cluster compresses each MiB of
its journal into an immutable *part*, and the trace commands warn of any missing records. For that, the node overwrites
`trace/node-N.end` with the open journal's index and size after each frame. Each of its evaluations stores
`guard.level`. Versions 2 to 4 do not, so the first change of the level saves theirs in `trace/level.json`.

The journal of an experiment also holds the node's inputs, and a fingerprint of what it sent, for replay. A proposal's
header or a broadcast is stored only by its sender, which marks the frame `is_recorded`. If a foreign program with a
member's key omits that, consensus is unaffected, but the replay fails.

`src/gact/evidence/entries.py` defines the fields.

| Entries | Content |
|---|---|
| `Start`, `LostTail` | What a node recovered from its disk, and what its trace lost |
| `Delivery`, `Arrival` | A hint, as the runtime and the guard saw it |
| `DeliveredWord`, `AdvisedWord`, `EffectiveWord` | A node's own values of a template, as delivered, judged and put in force |
| `Observation`, `Backlog`, `PendingSince`, `Balance` | The guard's other inputs |
| `RecordedOutcome` | The guard's decision |
| `LogSync`, `SentVote`, `SentProposal`, `SentTimeout` | What an fsync covered, and what the node then sent |
| `SentPayload`, `SentPieces` | The relays or roots to which a leader sent a payload, and the signers from which it chose them |
| `SelectedSource`, `SentQuery` | Each peer that a node selected to fetch from, and the recipient of each such query |
| `CommittedBlock` | A header, its execution digests and its sessions' request numbers |
| `RecordedEvent` | Events such as a view change, `byzantine_action`, `advised_peer` and `timer_late` |

## The rules at 87b7b85d

A file starts with `GACTRACE`, the version and its complement. Each frame has a little-endian header (stored length,
uncompressed length, CRC-32) and 16 bytes of BLAKE3 over the previous digest and the uncompressed payload. The manifest
has the last digest, so any change or truncation is reported with its offset. A frame of `trace/nodes.trace` is a
Zstandard-compressed segment, with each distinct entry once, and then columns of entry indexes and integers.
