# Payload dissemination with faulty relays

A payload goes to one relay per group, and a node that misses it fetches it. A third of the relays may be faulty, and the
design had never been compared with an alternative.

**Decision: keep fetch-on-miss, and fetch earlier** (e466f6e: `relay_bytes_per_s` from 125 to 500 MB/s). Redundancy doubles
the bytes of every fault-free round. Against the earlier fetch, it gains about 50 ms of p99 under withholding in three
settings, and loses in the fourth.

| Option | Commit | Keys in `[cluster]` |
|---|---|---|
| Two relays per group | a48aa57 | `relay_count = 2` |
| Six relays per group, one Reed-Solomon shard each; any three restore the payload | 2bd8af1 | `relay_count = 6`, `data_shard_count = 3` |
| A second relay for 16 views after the leader itself missed a payload | 22491d8 | `adaptive_relay_view_count = 16` |
| Retry within the region; keep fetching a certified block | e6826c3 | `fetches_nearby`; `fetches_certified` |
| Fetch earlier only after a miss | 3bb19d3 | `early_fetch_view_count = 16` |

These commits are ancestors of main, but not in its tree. Each contains those above it. All keep fetching as the fallback.

## Method

`benchmarks/protocol_variants.py` at 3921f0d, which has every variant. Simulator, 20,000 commands/s, 30 s, seeds 1 to 3:

```sh
python benchmarks/protocol_variants.py out.jsonl --faults none withhold-payload/relays silent/relays \
    --variants fetch= two=cluster.relay_count=2
```

The f faulty nodes are drawn at random. `/relays` draws them from nodes that never lead and uses no advisor; otherwise
failed views hide the relays' cost. The set `"f"` is a poor test here: ids 0 to f - 1 fill whole groups.

Percentiles are means over the seeds; a gap is the longest of all seeds. No promise failed in any run. `replay` was not
checked, and no control was run. The machine's load average was 40 to 90 on 32 cores, and equal work cost up to 50% more CPU
in one batch than in another. In the simulator, only "as it was" and "two relays" alternated.

## Results

Commit latency p50 / p99 / longest commit gap, in ms:

| n, network, fault | Fetch, as it was | **Earlier fetch** | Two relays | Erasure, 3 of 6 |
|---|---|---|---|---|
| 150, lan, none | 668 / 881 / 424 | 668 / 881 / 424 | 668 / 882 / 424 | 669 / 882 / 425 |
| 150, lan, silent/relays | 670 / 881 / 427 | 670 / 881 / 427 | 670 / 881 / 434 | 669 / 880 / 425 |
| 150, lan, withhold-payload/relays | 688 / 1021 / 605 | 680 / 934 / 524 | 670 / 884 / 603 | 670 / 883 / 426 |
| 150, wan, none | 974 / 1307 / 630 | 974 / 1307 / 630 | 975 / 1307 / 630 | 975 / 1309 / 628 |
| 150, wan, silent/relays | 1052 / 1408 / 693 | 1052 / 1408 / 693 | 1052 / 1403 / 692 | 1046 / 1398 / 690 |
| 150, wan, withhold-payload/relays | 1028 / 1418 / 769 | 1022 / 1401 / 680 | 1010 / 1354 / 635 | 1012 / 1354 / 634 |
| 1,000, lan, none | 738 / 965 / 485 | 738 / 965 / 485 | 740 / 967 / 485 | 747 / 974 / 492 |
| 1,000, lan, silent/relays | 738 / 961 / 486 | 738 / 961 / 486 | 738 / 961 / 486 | 744 / 968 / 492 |
| 1,000, lan, withhold-payload/relays | 778 / 1259 / 1072 | 749 / 1012 / 623 | 741 / 965 / 485 | 751 / 1048 / 760 |
| 1,000, wan, none | 1031 / 1362 / 667 | 1031 / 1362 / 667 | 1031 / 1363 / 668 | 1031 / 1368 / 674 |
| 1,000, wan, silent/relays | 1161 / 1685 / 763 | 1161 / 1685 / 763 | 1161 / 1681 / 761 | 1128 / 1549 / 753 |
| 1,000, wan, withhold-payload/relays | 1192 / 2248 / 1845 | 1086 / 1462 / 739 | 1129 / 2192 / 1856 | 1109 / 1652 / 1111 |

MB/s sent per node; simulator CPU in seconds:

| n, network, fault | Fetch, as it was | **Earlier fetch** | Two relays | Erasure, 3 of 6 |
|---|---|---|---|---|
| 150, lan, none | 1.31; 1.1 | 1.31; 1.7 | 2.61; 1.3 | 2.60; 2.2 |
| 150, lan, silent/relays | 1.31; 1.2 | 1.31; 1.6 | 2.61; 1.4 | 2.57; 2.1 |
| 150, lan, withhold-payload/relays | 1.35; 1.3 | 1.35; 1.8 | 1.91; 1.2 | 1.92; 2.2 |
| 150, wan, none | 1.31; 1.5 | 1.31; 2.2 | 2.61; 1.7 | 2.60; 2.6 |
| 150, wan, silent/relays | 1.31; 1.4 | 1.31; 2.1 | 2.58; 1.4 | 2.44; 2.6 |
| 150, wan, withhold-payload/relays | 1.56; 1.7 | 1.59; 2.3 | 1.98; 1.6 | 1.97; 2.6 |
| 1,000, lan, none | 1.31; 4.8 | 1.31; 6.4 | 2.62; 5.1 | 2.62; 8.9 |
| 1,000, lan, silent/relays | 1.31; 4.3 | 1.31; 6.0 | 2.62; 4.7 | 2.62; 8.7 |
| 1,000, lan, withhold-payload/relays | 1.37; 6.2 | 1.36; 6.6 | 1.88; 6.0 | 1.91; 9.0 |
| 1,000, wan, none | 1.31; 5.3 | 1.31; 7.2 | 2.62; 6.1 | 2.62; 10.2 |
| 1,000, wan, silent/relays | 1.31; 5.5 | 1.31; 6.7 | 2.62; 6.2 | 2.62; 10.1 |
| 1,000, wan, withhold-payload/relays | 1.63; 7.4 | 1.59; 8.9 | 1.91; 7.3 | 1.95; 10.6 |

With faulty leaders too, and on slower links (`@` Mbit/s), where a backlog makes blocks large. Both kinds of figure:

| n, network, fault | Fetch, as it was | **Earlier fetch** | Earlier after a miss | Two relays |
|---|---|---|---|---|
| 1,000, wan, silent | 2624 / 8885 / 12856; 1.41; 4.8 | 2594 / 8712 / 12376; 1.43; 4.9 | 2627 / 8885 / 12856; 1.41; 4.9 |  |
| 1,000, wan, withhold-payload | 4280 / 8095 / 10206; 1.98; 10.9 | 2525 / 7499 / 10235; 1.92; 13.2 | 2899 / 7767 / 10206; 2.05; 13.3 | 3094 / 7753 / 10206; 1.94; 10.9 |
| 1,000, wan@1000, none | 1141 / 1662 / 728; 1.31; 7.2 | 1139 / 1652 / 729; 1.32; 7.5 | 1141 / 1662 / 728; 1.31; 7.2 | 1146 / 1682 / 728; 2.62; 7.5 |
| 1,000, wan@1000, silent | 6337 / 11226 / 14189; 1.86; 3.3 | 6314 / 11147 / 14140; 2.09; 3.9 | 6340 / 11226 / 14189; 1.88; 3.6 |  |
| 1,000, wan@1000, withhold-payload | 4703 / 8845 / 10252; 3.03; 10.6 | 4234 / 8418 / 10269; 3.24; 12.4 | 4323 / 8453 / 10250; 3.23; 11.0 | 7728 / 12478 / 10259; 3.30; 8.6 |
| 1,000, wan@500, none | 2612 / 4344 / 1502; 2.65; 5.0 | 2523 / 3935 / 1464; 2.37; 5.0 | 2571 / 4027 / 1521; 2.38; 4.8 |  |

Live, 64 nodes, no faults, 15 s, alternating, every run. CPU includes start-up and clients:

| Variant | CPU s | p50 ms | p99 ms |
|---|---|---|---|
| Fetch, as it was | 42, 50, 47 | 785, 772, 801 | 1051, 1005, 1137 |
| Earlier fetch | 49, 47, 49 | 779, 1001, 855 | 1013, 1569, 1486 |
| Two relays | 52, 53, 51 | 776, 788, 843 | 1004, 1053, 1178 |
| Erasure, 3 of 6 | 84, 88, 85 | 976, 897, 952 | 1409, 1293, 1497 |
| Second series: as it was | 46, 50, 50 | 858, 845, 753 | 1159, 1470, 1006 |
| Second series: earlier fetch | 47, 48, 45 | 847, 951, 745 | 1305, 1429, 975 |

The verdict reported a saturated host for the second "earlier" run and the third erasure run. The earlier fetch looked slower
in the first series, hence the second, where the ranges overlap. Live latency on this machine decides nothing; CPU does.

## Why fetching was slow

The first runs suggested that two relays win: p99 965 against 1,259 ms at n = 1,000 on `lan`. A message log of the longest
gap showed the cause. A fetch was due after 100 ms plus 64 copies at 125 MB/s, about 370 ms into a 400 ms round. The next
header or QC often came first and cancelled it. The node then used block sync, which waits again and asks one source per
250 ms. If that node was the next leader, everybody waited.

Each remedy by itself, and two combinations:

| n, network, fault | As it was | Earlier | Earlier after a miss | Adaptive relay | Nearby | Certified | Earlier, nearby, certified | Those and adaptive |
|---|---|---|---|---|---|---|---|---|
| 1,000, lan, withhold-payload/relays | 778 / 1259 / 1072 | 749 / 1012 / 623 | 753 / 1026 / 798 | 743 / 1022 / 798 | 784 / 1250 / 828 | 782 / 1266 / 1072 | 753 / 1026 / 594 | 744 / 973 / 594 |
| 1,000, wan, withhold-payload/relays | 1192 / 2248 / 1845 | 1086 / 1462 / 739 | 1090 / 1473 / 747 | 1133 / 1768 / 1330 | 1168 / 1799 / 1350 | 1176 / 1712 / 1064 | 1086 / 1464 / 737 | 1090 / 1467 / 737 |

## Wrong guesses and limits

- Silent relays were expected to need redundancy. They cost no fetch at all: relays are signers of the parent QC.
- An earlier fetch was expected to flood slow links. Without faults it added under 1% of the bytes at 1,000 Mbit/s, because
  a node also waits for twice the relay delay that it has observed. With f silent nodes it added 12%. At 500 Mbit/s needless
  fetches about double the bytes with either default; that remains open.
- Two relays were expected to be safe but costly. At 1,000 Mbit/s with withholding leaders they had the worst latency.
- Erasure coding was expected to beat copies at equal bytes. With a third of the relays faulty, a group misses 10% of the
  payloads with 3 of 6, and 11% with two copies. It did give the best p99 with silent relays on `wan`, but cost 85% more live
  CPU. Wider codes miss less, at one message per shard and node; they were not run.
- `reed-solomon-leopard` 0.2.1 encoded 520 kB as 16 of 32 in 0.14 ms and decoded it in 0.76 ms; `zfec` 1.6 took 5.8 and
  2.8 ms. The simulator charges a restored payload as one more received payload, which understates the live cost. It does not
  model ingress bandwidth, which favors both redundant designs.
- The new default has not been compared live above 64 nodes.

## The rules at bfa1273

[Striped payloads](striped-payloads.md) have since replaced this tree for large payloads.

The leader sends the header to every node. The payload goes to one relay in each group of about sqrt(n) nodes of a
region, and from there to the group. Relays rotate by view among the signers of the parent QC. Advised peers relay for at
most a quarter of the groups, and only if they signed the parent QC too. A payload of at most `direct_broadcast_bytes` / n goes straight to every node.

A node that holds a header without its payload asks the source that answered last time, and then three more at a time. A
source that lacks the payload answers when it arrives. A node that lacks more than the block's parent leaves the payload to
its catch-up.
Advised peers get at most every other selection, and one that leaves a query unanswered is skipped until it delivers.
The other selections rotate through all nodes, and prefer signers of the highest QC.

## The rules at a10a56b5

The leader sends the header to every node, and a small payload through one relay per group of about √n nodes. It stripes
a large one. A node fetches a payload that is late. A lagging node fetches certified blocks, or a snapshot, from up to
eight peers, and checks them against certificates. Its own highest certified block may be abandoned, so it needs an
offered snapshot exactly if it has neither committed nor stored that snapshot's block.

If a round lacks its QC after a third of the timeout, plus the payload's time on the declared link, the leader repeats
the header every sixth of the timeout, within an eighth of its bandwidth. A node that missed the block then fetches it,
and one that has voted repeats its vote. A QC that took over half of the base timeout is broadcast at once, so the
followers' timers do not include the sync before the next header.
