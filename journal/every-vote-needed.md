# The learned night's load when every vote is needed (open)

## Problem

With f nodes silent, or sending invalid signatures, a QC needs every other node, including those on 300 Mbit/s. At 150 nodes the
control of `examples/learned-night/silent-nodes.toml` then commits about 17,000 of 20,000 commands/s, and its p99 is 128 s. That
of `forged-messages` has a p99 of 86 s. Both acknowledge over 99.5% in 30 minutes, and keep every promise.

A log of each proposal shows three causes. A root and a relay are each faulty with a probability of a third, so leaders send 22
pieces where 8 restore the payload. That leaves a slow link 13.6 MB/s of payload, for a load of 9. Any round takes at least
0.6 s, because some group must fetch pieces, and the window's target of twice that time allows only 7 MB. Each view also
spends its first round on the window's probe.

## Options

Single runs with 150 nodes and seed 508, with the fault from 20 s on. A cell has the share that was acknowledged 5 s after the
load ended, and the mean latency. None was kept.

| Option | `silent`, 200 s | `invalid-signature`, 200 s |
|---|---|---|
| Unchanged | 72%; 33 s | 69%; 34 s |
| No probe | 84%; 32 s | 63%; 37 s |
| A target of three times the shortest round | 88%; 23 s | 80%; 24 s |
| That, and relays that are absent from the parent QC swap with signers of their group | 85%; 19 s | 65%; 33 s |

The larger target is the best of these, but still does not carry the load, and its cost on thin links was not measured.

## Wrong guess

With f nodes out, the parent QC names exactly the live ones, so swapping was expected to remove both the parity and the repairs.
It lowered the expansion to about 1.5. But each swap opens a cold connection between regions, and as the loss estimate falls, the
number of stripes changes, which opens more. In 90 s, swapping in every round raised the mean latency without faults from 1.4 to
2.6 s, because a QC omits a third of the nodes anyway. Swapping only if every zone has absent relays still raised it from 2.1 to
3.0 s with a fifth crashed. A layout that adapts must therefore change rarely, such as after many QCs agree.
