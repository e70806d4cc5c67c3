# Timeout growth and the collector schedule

With f silent nodes, several dead leaders in a row are normal, and growth only lengthens the gap. On a network that is slower
than the base timeout, nothing commits until the timeout has grown. The timeout grew by 8% per failed view in both cases.

**Decisions**

- **A failed view costs five 8% steps if the node received one of its blocks, and one step otherwise** (9ab4023). A flat 8%
  broke the `progress` promise on slow networks. The five steps later came to need [a confirmation](#leaders-that-stretch-the-timeout).
- **The collector schedule stays 3, 6, then 4 + 4.**

The method is that of [payload-dissemination.md](payload-dissemination.md). Runs last 240 s at n = 150 (120 s with
`withhold-payload`) and 100 s at n = 1,000. A flat rate is `guard.baseline_timeout_growth_percent`. The other options are
ancestors of main that are not in its tree:

| Option | Commit |
|---|---|
| More steps if the failed leader's *header* arrived | 0143f8a |
| More steps if the failed view produced a *QC* | 3921f0d |
| Other collector counts and resend intervals | f1dc96c |

## Growth on fast networks

p50 / p99 / longest gap, in seconds. No promise failed. With silent nodes, bytes and simulator CPU did not depend on the rate.

| n, network, fault | 2% | 8%, as it was | 25% | 50% | 100% | Header: 3 steps | Header: 5 steps | **Block: 5 steps** |
|---|---|---|---|---|---|---|---|---|
| 150, lan, silent | 0.73 / 5.8 / 8.8 | 0.74 / 6.2 / 9.5 | 0.74 / 7.5 / 12.1 | 0.75 / 9.7 / 16.0 | 0.75 / 11.7 / 18.5 |  |  | 0.74 / 6.2 / 9.5 |
| 150, lan, withhold-payload |  | 1.70 / 11.2 / 10.0 |  |  |  | 2.05 / 17.0 / 13.4 | 3.88 / 18.8 / 17.9 | 1.37 / 11.2 / 9.9 |
| 150, wan, silent | 1.11 / 7.3 / 10.0 | 1.12 / 7.7 / 10.7 | 1.12 / 9.1 / 13.3 | 1.12 / 11.0 / 17.2 | 1.13 / 12.8 / 19.7 |  |  | 1.12 / 7.7 / 10.7 |
| 150, wan, withhold-payload |  | 2.08 / 12.2 / 10.4 |  |  |  | 1.74 / 11.3 / 13.2 | 4.79 / 22.8 / 24.2 | 2.15 / 13.0 / 10.4 |
| 1,000, lan, silent |  | 0.79 / 6.7 / 11.5 | 0.80 / 7.6 / 14.0 |  | 0.82 / 10.8 / 20.5 |  |  | 0.79 / 6.7 / 11.5 |
| 1,000, wan, silent |  | 1.26 / 8.3 / 12.9 | 1.29 / 9.5 / 15.4 |  | 1.65 / 12.7 / 21.9 |  |  | 1.26 / 8.4 / 12.8 |

## Growth on slow networks

`rtt:` is the round trip in ms, with 100 ms of jitter. Cells are the longest gap of each seed in seconds, and the share of the
load that was acknowledged. **Bold** gaps failed `progress`, whose deadline was 42 s without faults and 67 to 76 s with them.
No other promise failed. Some runs ended inside a shorter gap, which leaves `progress` undecided.

| n, network, fault | 2% | 8%, as it was | 25% | 50% | 100% | Header: 3 steps | Header: 5 steps | **Block: 5 steps** |
|---|---|---|---|---|---|---|---|---|
| 150, rtt:2500, silent | **253**, **225**, **127**; 0.3% | **102**, **69**, 52; 1.7% | 44, 33, 42; 8.8% | 42, 33, 42; 10.7% | 42, 33, 42; 15.1% | 49, 33, 42; 4.6% | 42, 33, 42; 11.2% | 42, 33, 42; 11.4% |

Seed 1 only, 100 s:

| n, network, fault | 8%, as it was | Header: 3 steps | Header: 5 steps | QC: 5 steps | **Block: 5 steps** |
|---|---|---|---|---|---|
| 150, rtt:1500, none | 11; 8.6% | 8; 39.0% | 8; 79.9% | 8; 79.9% | 8; 79.9% |
| 150, rtt:1500, silent | 25; 20.3% | 21; 47.5% | 22; 48.1% | 22; 48.1% | 22; 47.5% |
| 150, rtt:2500, none | 33; 1.7% | 21; 6.1% | 16; 24.4% | 16; 24.4% | 16; 24.4% |
| 150, rtt:2500, silent | **102**; 1.0% | 49; 3.2% | 42; 15.0% | **102**; 1.0% | 42; 15.0% |
| 150, rtt:3500, none | **65**; 1.0% | 26; 1.7% | 28; 8.2% | 28; 8.2% | 28; 8.2% |
| 150, rtt:3500, silent | **142**; 0.2% | 68; 0.8% | 64; 0.7% | **142**; 0.2% | 64; 1.1% |

- The deadline allows five views besides the faulty leaders', but 8% needs 15 failed views to reach the cap. Five steps need three.
  `tests/faults/test_slow_network.py` fails without the change.
- No flat rate serves both cases: 25% meets the deadline, and adds 2.5 s to the longest gap under silent leaders.
- The first guess was that a header shows a live leader. A withholding leader sends one too, and the longest gap went from 10 to 24 s.
- A QC is too strict a sign. With f silent nodes and a 2.5 s round trip, the result was exactly that of a flat 8%.
- A faulty leader can still deliver a block and then stall, which takes the timeout to its cap in three views. The deadline
  already assumes the cap. That attack was measured only later, and was severe.

## Collectors

p50 / p99 / longest gap in seconds; timeout messages; simulator CPU in seconds. Bytes per node did not differ.

| n, network, fault | 1, 2, 4 + 4 | **3, 6, 4 + 4** | 6, 6, 4 + 4 | 12, 12, 12 + 12 | 3, 6, 4 + 4, resent twice as often |
|---|---|---|---|---|---|
| 150, lan, silent | 0.74 / 7.2 / 11.0; 4.3k; 13 | 0.74 / 6.2 / 9.5; 7.3k; 13 | 0.74 / 6.1 / 9.0; 13.7k; 13 | 0.74 / 6.1 / 9.0; 27.3k; 13 | 0.74 / 6.1 / 9.3; 7.3k; 13 |
| 150, wan, silent | 1.12 / 8.6 / 12.2; 4.1k; 13 | 1.12 / 7.7 / 10.7; 6.7k; 15 | 1.11 / 7.6 / 10.3; 12.4k; 14 | 1.11 / 7.5 / 10.2; 24.7k; 14 | 1.12 / 7.7 / 10.5; 8.2k; 13 |
| 1,000, lan, silent | 0.80 / 7.5 / 13.0; 9.8k; 19 | 0.79 / 6.7 / 11.5; 16.0k; 19 | 0.79 / 6.5 / 11.0; 29.3k; 19 |  |  |
| 1,000, wan, silent | 1.28 / 9.0 / 13.4; 9.6k; 22 | 1.26 / 8.3 / 12.9; 15.3k; 22 | 1.26 / 8.0 / 12.2; 28.0k; 25 |  |  |

A wider first transmission helps only if the next three leaders are all dead, one failed view in 27. It takes 4 to 5% off the
longest gap and nearly doubles the messages, and so the new connections, of every view change. This is a close decision, and it
was not compared live. One collector adds up to 1.5 s. Faster resends gain 0.25 s, and double the messages during an outage.

These runs are too short for the longest runs of faulty leaders in a 30-minute experiment. Three such experiments did not
finish in the time available.

## Open

- **Throughput collapses on slow networks under every option.** Each failed view with a header halves the batch limit, and it
  doubles only when a round takes under half the timeout. If latency is the cause, smaller blocks do not shorten the round, so
  the limit stays low. Faster growth helps only because fewer views fail.
- With a 3.5 s round trip the timeout decays to 5.4 s, and some views of correct leaders then fail again.
- Slow networks were run at n = 150 only.

## Round trips far above the base timeout

One of 100,000 explored schedules missed the `progress` deadline by 2 s. Its round trip was 3 s and its base timeout 1 s, and a
restart of all nodes had reset the backoff. Each failed view took about 10 s and lengthened the timeout by only 8% or 47%. A
longer deadline would have hidden a real 82 s stall. From the second failed view in a row, a view whose timer expired three
times now selects the largest timeout. One outage without a quorum is a single view, so it still adds nothing.

The first repair added ten steps instead. That was too little: one of the next 100,000 schedules missed its deadline by 2 s,
because a correct leader's view still failed at 3.7 s and a dead leader followed it.

## Leaders that stretch the timeout

A `stretch-timeout` leader makes its view last four timeouts, and then fails it. At 66a7e1c each such view added five steps,
and its slow rounds blocked the decay for eight rounds, so f of them held the timeout near its cap. Rounds of 5.6 s also exceed
the batch limit at 20,000 commands/s. Two more rules could be steered: eight slow rounds, or the first one after a start, tripled
the timeout at once.

Cells are mean latencies in seconds, for seeds 1 to 3 in the simulator with no advisor. *Fixed* is `baseline_max_timeout_ms = 2000`.

| f stretching leaders, 520 s | Fixed | 66a7e1c | Now |
|---|---|---|---|
| 150 nodes, 20,000 commands/s | 4.88, 4.64, 4.60 | 63.4, 37.4, 26.0 | 5.64, 5.87, 5.43 |
| 150 nodes, 200 commands/s | 3.41, 3.20, 3.27 | 10.9, 9.8, 9.2 | 3.76, 3.64, 3.77 |
| 100 nodes, wan, `delay_ms = 500` | 3.53, 3.90, 3.37 | 10.0, 9.4, 9.2 | 3.98, 4.20, 3.77 |
| 4 nodes | 2.47, 3.21, 2.46 | 2.76, 4.00, 2.68 | 2.47, 3.37, 2.45 |

The hard part was to leave honest slowness unharmed. These are means of three to five seeds, at 16 nodes. "Undeclared" links are
slowed by a fault, so the nodes do not know their rate.

| Design | Attack, 150 nodes | 800 ms delay, 25 s in 40 | 1,300 ms | Burst on undeclared 10 Mbit/s | 900 kB commands on 12 Mbit/s: declared; undeclared |
|---|---|---|---|---|---|
| 66a7e1c | 42.3 | 4.39 | 8.97 | 5.5 | 10.1; 9.0 |
| Five steps from the (c + 1)-th failed view in a row, for c certified rounds; any completed view resets | 5.65 | 5.15 | 8.97 | 10.5 | not run |
| And a late QC or TC confirms too | not run | 4.42 | 9.45 | 10.5 | not run |
| And only slow rounds count toward c; a floor from the declared bandwidth | 5.65 | 4.42 | 8.98 | 8.1 | 7.8; 12.4 |
| **And a large block confirms too; only blocks about as large reset; no floor** | 5.65 | 4.47 | 9.20 | 5.5 | 9.9; 9.3 |

With round trips of 0.9 to 3.5 s, with and without f silent nodes, and with slow disks, no seed differs from 66a7e1c by more than 5%.

- **A reset after any four fast rounds is wrong on thin links.** Empty blocks between large ones are fast, so each large request
  paid for the whole backoff again. A fast round refutes only slow rounds of about its own size.
- **A reset only after fast rounds is too strict on wide networks.** With 1,000 nodes on `wan`, a correct leader's full blocks take
  620 ms, so single steps piled up: 11.9 s against 5.1 s with a fixed timeout. A completed view now lowers the timeout to three
  times its longest round. That gives 6.0, 8.5 and 6.0 s against 5.1, 7.1 and 5.3 s, and changes no row above by more than 1%.
- **Five steps only from the second failed view in a row** cost slow networks a failed view at each onset. There a QC arrives after
  the expiry, which a stalling leader does not cause.
- **Single steps still added up over eight stretching leaders in a row.** The mean latency was 1.49 to 1.51 times that under a
  fixed timeout, at a test's limit of 1.5, so unrelated changes of 1% decided the test. From the fourth failed view in a row, a view
  with three certified slow rounds now adds no step: it has committed blocks. That gives 1.30, and a longest gap of 6.9 s instead of 9.3 s.
- The floor from the declared bandwidth was the only rule that no leader can feign, and it gained 23% on declared links. It was dropped
  because it did nothing for undeclared ones, and needed a third exponent.
- A leader can feign each confirmation, with a late QC or a header that claims a large block. The count of slow rounds bounds what
  that is worth: a view that buys five steps must give up its stretched rounds, and only a colluding successor gains. Variants were patched in at 150 nodes
  and 200 commands/s, with seeds 1 to 4. Each cell is the range of the ratio to a fixed timeout under the same variant.

| Variant of the attack | Now | One more failure needed, without a late QC or large block | And a large block counts only without slow rounds |
|---|---|---|---|
| Views are stretched and completed | 1.00 | not run | not run |
| Before a colluder's view, a leader stalls after its first block | 1.27 to 1.57 | 1.12 to 1.25 | not run |
| It stretches one round, and then stalls | 1.32 to 1.59 | 1.27 to 1.59 | 1.07 to 1.21 |
| Cost: the 1,300 ms delay; the burst on undeclared links, in seconds | 9.20; 5.5 | 9.67; 5.5 | 9.70; 6.9 |

Even the worst of these latencies, 5.35 s, is half of what the plain attack reached at 66a7e1c. The stricter rules were not adopted,
because they charge honest slow networks.

### Long runs of stretching leaders

Seeds 1 to 6 hid a hole, which a search's confirmation seeds showed. The fifth failed view in a row outweighed the three slow rounds of a
stretched one, and selected the cap. A third of 150 leaders has a run of six in about one schedule of eight. Failures now count up to three, so a
view whose timeout sufficed until its last round adds five steps only with a late QC or a large block. These are mean latencies in seconds, at
20,000 commands/s for 600 s:

| Seed | Fixed | Before | Now |
|---|---|---|---|
| 821096753, with eight such leaders in a row | 7.0 | 16.6 | 10.3 |
| 532969374 | 6.6 | 10.3 | 8.8 |
| 818077201 | 8.7 | 17.4 | 12.8 |

The first guess was the search's `delay_ms = 42`, which gave at most 1.22 times on seeds 1 to 6. What remains is the single step per failed view.
Adding none for such a view was not tried, because it would change slow networks, which were not measured again.

`tests/guard/test_baseline.py` alone kills 247 of the 249 mutants of `guard/baseline.py`. The other two change the default of a `max`
over no samples, which nothing reads.

## Flapping networks

With a split of 1 s every 5 s on `wan`, at 31 nodes and 20,000 commands/s, 4 of 54 runs without advice collapsed at 313b519: mean latencies of 3.8 to 9.3 s
against 1.5 s, and gaps of up to 19 s. A split loses the round's proposal or votes, and nothing resends them, so it costs a whole timeout. The failed view
had a block, which counts as a sign of a short timeout. The backlog then made the next rounds slow, and only fast rounds revoked a backoff. So the timeout rose
toward the period of the splits, and each new view met the next one.

Bisection showed that 65e2673, which lets any shorter view revoke the backoff, had already ended this: none of 108 runs collapses. Restoring the old
condition brings two of the four back, which `tests/verdict/test_cases.py` keeps.

A network that is split for a third of the time still has a heavy tail. These are ranges of mean latencies over ten seeds, in seconds:

| Split | 200 commands/s | 20,000 commands/s | The same with a fixed timeout |
|---|---|---|---|
| 2 s every 5 s | 1.6 to 2.2 | 1.7 to 5.0 | 1.7 to 2.2 |
| 1 s every 3 s | 3.3 to 13.1 | 4.7 to 21.3 | 16.2 to 24.1 |

A fixed timeout is better in one row and worse in the other. Resending a round's proposal and votes would remove the cause, and was not tried.

## The rules at bfa1273

A leader can feign a slow or a failed round, but not a fast one (at most a quarter of the base
timeout, or 1.25 round intervals). A failed view therefore adds one step. It adds five only if the
node received a block of that view and has more confirmations than the view had slow certified
rounds. Each failed view since the last completed one is a confirmation, and a late certificate or a
block more than twice as large as the last eight is one more. The timeout falls one step per commit,
unless one of the last eight rounds took over two thirds of it. When a completed view follows
longer rounds and carries a block of at least half their size, it falls at once to three times that
view's longest round. While none of
the last eight rounds was fast, it approaches three times the shortest by three steps per completed
view. An outage without a quorum fails no view, so it adds nothing.

A timeout gives up the whole view, and reports the sender's highest QC. It is sent every quarter of
`base_timeout_ms` to *collectors*, the baseline leaders of the following views:

| Transmission | Collectors |
|---|---|
| first | the first 3 |
| second | the next 6 |
| later | 4 of the first 12 in rotation, and 4 in rotation through all nodes |

The short rotation makes nodes meet at one collector within three transmissions, however long an outage lasted. A
collector broadcasts the TC once q timeouts report at most 8 distinct QC rounds; the limit bounds the pairings that
each node computes. Three rules bring nodes into the same round:

- A node answers a timeout from a node that is behind with its own certificates.
- A stalled collector with too few timeouts broadcasts its certificates, at most once per base timeout.
- A node that sees no proposal for a third of its timeout in a new view sends its certificates to the leader.

## The rules at 87b7b85d

The baseline timeout grows in steps. A view that other nodes end before half of the timeout adds no step.
