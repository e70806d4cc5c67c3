# Uploads ahead of a view, and the replies that they caused

## Problem

Where slow start is costly, sessions upload to the next baseline leader during the view before its own. An advised leader got
nothing, so leader advice was compared with a baseline that had a head start. Whether that mattered was not known.

## Method

Simulated runs with seeds 1 to 3. *Learned* is the learned night's load and network (BBR, 512 B on average) with 150 nodes for 150 s,
without the first 20 s. *Bursts* is the night's scenario (CUBIC, 64 B) with 100 nodes for 200 s. *Arbitrary* advice is one fixed order of
random nodes. It has no information, so it should be as good as none.

## The bias was real

| Learned | Share of advised views | Mean latency in them, ms | Overall, ms |
|---|---|---|---|
| No advice | 0 | | 1,137, 1,191, 1,245 |
| Arbitrary, before | 3%, 3%, 1% | 1,258, 1,796, 2,041 | 1,136, 1,211, 1,212 |
| Arbitrary, after | 72%, 12%, 68% | 1,026, 1,366, 1,169 | 1,094, 1,241, 1,171 |
| `good`, before | 70%, 66%, 55% | 1,046, 1,033, 1,055 | 1,125, 1,133, 1,168 |
| `good`, after | 72%, 71%, 72% | 1,028, 1,016, 1,042 | 1,084, 1,122, 1,129 |

The first measurement compared only overall latencies, found 1 to 2%, and suggested that there was no bias. The guard hid it: cold views were slow
enough that it soon withheld the advice. `good` suffered little, because it rotates through about nine leaders, whose
connections BBR keeps warm. In *Bursts* it had means of 1,272, 1,301 and 1,258 ms before, and 1,198, 1,226 and 1,206 after; the
controls had about 1,360. Nothing goes ahead on a LAN, so this explains no verdict there.

## Options

| Option | Outcome |
|---|---|
| Upload ahead to no node | Fair, but a control's mean rises from 1,356 to 2,358 ms in *Learned* with 100 nodes, and from 1,363 to 1,504 in *Bursts* |
| Upload to the nominee instead of the baseline leader | Not built: advice, or one node's lie, could then make the view after a timeout cold |
| A home node, from which leaders pull | Not built: a new leader's connections to the home nodes are as cold as those to the clients |
| **Upload to both** | Chosen. A `Redirect` names its sender's nominee. A session sends up to three copies instead of two |

Advice that changes within a view still starts cold, and so does a substitute for a suspected leader, in both arms.

## Fewer replies

Messages to the sessions per 400 ms of *Learned*, with all four rules. The first two were measured together.

| | Acknowledgements | Results | Notices | Redirects |
|---|---|---|---|---|
| Before | 47.5 | 4.9 | 35.7 | 8.5 |
| After | 9.3 | 4.9 | 1.0 | 8.6 |

1. A submit that only continues a stream made the leader repeat its last acknowledgement, because it had left before that arrived.
2. The next leader answered uploads ahead like retries. With rule 1: 11.7 acknowledgements and 24.6 notices.
3. The old leader did so for the submits that were in transit at its handover, for three more views. Of the leaders, only a block's
   proposer now sends its results. Ending the old leader's redirects too saved few messages, and under `stretch-timeout` it
   lengthened an outage in two of seven runs, so those stay.
4. The proposer announced each result above 8 KiB, which protects only links that are slower than declared. For a group the limit now
   follows the declared link. Without rule 3 this made sessions fetch what the old leader announced: 4.3 queries a round.

If a session's first submit reaches a new leader after that leader's first certificate, the session now has to ask for one block's
results. In *Bursts* that happens 0.6 times a round.
