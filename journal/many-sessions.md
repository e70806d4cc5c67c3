# Thousands of signing sessions

## Problem

At 20,000 commands/s, 4,096 sessions sign 6,350 requests a second. Four live nodes committed a tenth of that load, and 150 simulated ones
on `wan` had a p99 latency of 41 s. A signature check takes 85 µs, so the signatures alone take 0.54 cores of every node.

## What each change gained

| Change | Why | Effect |
|---|---|---|
| A busy session's unasked bytes follow its own requests, and a sparse session's window has a request for each interval | Equal parts of 1 KB sent the busiest 200 sessions through offers in every round | With free CPUs and the multiproofs, the p99 on `wan` fell from 14.5 s to 3.6 s |
| A group's part is at least 64 KiB a session | As above, at the start and after each quiet block | With uploads ahead, 3.6 s became 2.0 s |
| One Merkle multiproof per reply | An acknowledgement had 384 bytes of path for each of 2,500 sessions | Not timed apart |
| Four threads check signatures | A block's 2,500 checks delayed each vote by 0.2 s | Threads that call PyNaCl gained nothing: 5.3 s of wall time for 3.9 s of CPU. Native calls without the GIL give 2.5 times the rate |
| A node remembers valid signatures | A request came in a submit, again after each leader change, and in a block | Not timed apart |
| A live node batches its submits, as the simulator does | A step scans all sessions | Not timed apart. A step's share is 12 µs a submit |
| One load process per 1,600 requests a second | One process had saturated | Each of four uses about 0.3 cores |
| [Home nodes](home-nodes.md) | With all of the above, a live leader still spent 190 µs on each submit, and committed 56% | Every command commits |

## Results

The live runs had four nodes and lasted 15 s. They alternated with the version before these changes, on 32 cores at a load average of 40 to 90.
Nodes and load used about 4.5 cores. The simulated runs on `wan` lasted 120 s, with seeds 1 to 3.

| 4,096 sessions at 20,000 commands/s | Committed | Mean, ms | p99, ms |
|---|---|---|---|
| Live, before | 1.6%, 0%, 0% | | |
| Live | All | 1,319, 1,399, 1,306 | 1,935, 2,085, 1,881 |
| The same, simulated | All | 1,144 | 1,863 |
| Live for 30 s, with 30% gets and the leader down for 12 s | All | 1,746 | 5,241 |
| The same, simulated | All | 1,337 | 4,263 |
| 150 simulated nodes on `wan` | All | 1,601, 1,625, 1,551 | 2,638, 2,504, 2,409 |

The killed leader was a home too, and the record was linearizable. When nodes and load got only 2.7 cores together, about 42% committed,
and the run was reported as saturated. A simulated run of the nights' load costs the same as before, within 3%.

## Wrong guesses

- The main thread first waited for its helpers. It was blamed for a collapse that came from a starved host, but now repeats their last checks instead.
- The signatures were expected to be the limit. With free CPUs the simulated p99 was still 14.5 s, from the limits on each session's bytes.
- Batching was expected to cut the simulator's 60 µs per submit to 35, which would have sufficed on `wan`. Live, a submit still took about
  70 µs without its signature, most of it in the transport. The model was right, and the design was wrong.

## Not built

| Idea | Why not |
|---|---|
| One connection for all sessions of a load process | It removes the cost per submit, but the nodes would no longer face thousands of clients |
| Ed25519 batch verification | libsodium has none, and it can accept a signature that a single check rejects |
| A longer request interval | It changes the load, and adds to every latency |
