# Leader and peer advice on unequal nodes

## A first study showed nothing

31 nodes on `wan` had the learned night's links and 8,000 commands/s. Over three seeds, the mean latency under any advice was 0.79 to 1.12 times the control's, and no gain or loss
repeated. The slowest link had room for nine times the load, and no node fetched a block, so neither a leader's link nor a peer could matter.

## Where advice matters

`examples/unequal-study.toml` now makes a quarter of the nodes slow enough to be a bottleneck. A cell has the geometric mean and the range of the ratio to the control, over four seeds of
180 s at 27a2ac06. They ran with `verdict.max_replicate_count = 0`, so these are effects and no verdicts.

| The slow quarter | Advice | Mean latency, reputation | Round-robin | p99, reputation | Round-robin |
|---|---|---|---|---|---|
| Processors 20 times slower, `lan` | Fast leaders | 0.84; 0.81 to 0.86 | 0.83; 0.81 to 0.85 | 0.65 | 0.61 |
| | Slow leaders | 1.01; 0.98 to 1.04 | 1.05; 1.00 to 1.11 | 0.97 | 1.23 |
| 100 Mbit/s, `wan` | Fast leaders | 0.78; 0.46 to 1.01 | 0.98; 0.89 to 1.12 | 0.71 | 1.04 |
| | Slow leaders | 1.11; 1.00 to 1.36 | 1.12; 1.01 to 1.19 | 1.05 | 1.08 |
| 150 Mbit/s, `wan`, with restarts | Fast peers | 0.99; 0.94 to 1.06 | 0.98; 0.88 to 1.08 | 1.11 | 0.99 |
| | Slow peers | 0.91; 0.83 to 0.98 | 0.98; 0.85 to 1.05 | 0.95 | 0.96 |

- Fast leaders help in every seed if processors differ. Reputation does not replace that advice, because it skips only silent nodes.
- Slow leaders cost in every seed on a WAN. On a LAN they cost little, probably because a slow node misses the QCs and so cannot be nominated.
- Fast peers do not beat slow ones. I had expected them to shorten catch-up, but its mean time was 0.86 to 1.02 times the control's, and 0.80 to 0.96 with slow peers. Four seeds do not separate those.

The study's first run also found [starving nodes](piece-repair.md#slow-links-starved).

## At e46c3b79

The same command, after the changes to striped payloads. No promise failed.

| The slow quarter | Advice | Mean latency, reputation | Round-robin |
|---|---|---|---|
| Processors | Fast leaders | 0.83; 0.81 to 0.87 | 0.83; 0.81 to 0.86 |
| | Slow leaders | 1.03; 1.01 to 1.06 | 1.03; 1.00 to 1.09 |
| 100 Mbit/s | Fast leaders | 1.13; 0.89 to 1.35 | 1.24; 0.82 to 3.00 |
| | Slow leaders | 1.02; 0.94 to 1.12 | 1.29; 1.02 to 2.42 |
| 150 Mbit/s, with restarts | Fast peers | 1.04; 0.95 to 1.08 | 0.93; 0.85 to 1.01 |
| | Slow peers | 1.01; 0.98 to 1.05 | 0.97; 0.86 to 1.03 |

The cost of slow leaders on a WAN did not recur. With seeds 1 and 2, the controls at 100 Mbit/s have 6 to 13 view changes without any
fault, and the large ratios are from those seeds. Without further trials, they are neither confirmed nor cleared.

## Sixteen seeds

Four seeds were too few, so the file now has 16 new ones. At 3652148a they took 21 core-minutes without trials, and no promise failed. A cell has the geometric mean of the
mean latency's ratio, and its 95% t interval. The erratic seeds 1 and 2 are not among them; no seed was selected or dropped.

| The slow quarter | Advice | Reputation | Round-robin |
|---|---|---|---|
| Processors | Fast leaders | 0.81; 0.76 to 0.85 | 0.82; 0.78 to 0.85 |
| | Slow leaders | 1.02; 1.00 to 1.04 | 1.02; 1.00 to 1.05 |
| 100 Mbit/s | Fast leaders | 0.92; 0.87 to 0.96 | 0.93; 0.90 to 0.96 |
| | Slow leaders | 1.07; 1.03 to 1.11 | 1.06; 1.03 to 1.10 |
| 150 Mbit/s, with restarts | Fast peers | 1.04; 1.00 to 1.09 | 0.99; 0.95 to 1.04 |
| | Slow peers | 1.02; 1.00 to 1.04 | 1.01; 0.97 to 1.06 |
