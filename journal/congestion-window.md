# The congestion window

At 99cec7e a backlog made leaders build blocks of 50,000 commands or 8 MiB. On thin links those timed out, and so kept the
backlog. Any commit, even of an empty block, doubled the limit again. Ten seconds of extra load on 100 Mbit/s links ended
with 58% of the commands acknowledged, and a single overloaded session on 10 Mbit/s links committed 1 command/s, where
600 are possible.

**Decisions**

- The baseline keeps a window in bytes (`guard/window.py`), which binds advised batches too. The batch limit is constant.
- Bulk replies use only idle link time (`transport/egress.py`), and a requester gets each payload once.
- A client paces, splits and limits what it sends again (`client/pacing.py`).
- A leader serves the least recently served session first.

## Ablation

`benchmarks/congestion_ablation.py`, deleted since, removed one mechanism at a time. These are single simulated runs with no advisor, at
b8e1d16. A cell is: acknowledged share / mean latency in s / longest commit gap in s / view changes. `one-session` and
`large-reads` are overloads, so their share measures throughput. The gap of `large-commands` includes a 15 s partition.

| Without | short-burst | large-commands | slow-disks | withholding | one-session | large-reads | throttled |
|---|---|---|---|---|---|---|---|
| nothing | 100.0% / 10.03 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.5 / 31 | 14.7% / 95.80 / 1.4 / 0 | 88.1% / 22.58 / 2.0 / 0 | 100.0% / 0.83 / 1.6 / 1 |
| window | 100.0% / 10.91 / 7.9 / 3 | 100.0% / 1.95 / 19.1 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.66 / 10.6 / 31 | 6.1% / 100.60 / 34.0 / 19 | 17.6% / 89.42 / 73.9 / 30 | 100.0% / 0.88 / 1.6 / 3 |
| delay estimate | 100.0% / 9.59 / 1.1 / 0 | 100.0% / 1.83 / 17.0 / 1 | 8.7% / 96.24 / 4.0 / 1 | 100.0% / 2.78 / 10.5 / 31 | 14.7% / 95.81 / 1.6 / 0 | 83.7% / 24.66 / 1.4 / 0 | 100.0% / 0.83 / 1.6 / 1 |
| probe | 100.0% / 9.75 / 4.5 / 1 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.5 / 31 | 14.7% / 95.82 / 1.5 / 0 | 82.1% / 25.27 / 7.1 / 1 | 100.0% / 0.83 / 1.6 / 1 |
| confirmation | 100.0% / 9.94 / 1.2 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 3.08 / 10.5 / 31 | 14.6% / 95.85 / 1.4 / 0 | 88.1% / 22.58 / 2.0 / 0 | 100.0% / 0.94 / 1.6 / 3 |
| bounded decrease | 100.0% / 10.03 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 3.08 / 10.6 / 31 | 14.7% / 95.80 / 1.4 / 0 | 88.1% / 22.58 / 2.0 / 0 | 100.0% / 0.80 / 1.5 / 0 |
| bulk class | 100.0% / 10.13 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.79 / 10.6 / 31 | 14.0% / 96.11 / 1.6 / 0 | 48.2% / 62.80 / 19.0 / 11 | 100.0% / 0.82 / 1.5 / 1 |
| send limit | 100.0% / 9.97 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.5 / 31 | 13.9% / 95.93 / 1.6 / 0 | 87.1% / 23.01 / 2.0 / 0 | 100.0% / 0.83 / 1.6 / 1 |
| pacing | 100.0% / 10.02 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.5 / 31 | 12.6% / 96.90 / 1.6 / 0 | 88.2% / 22.17 / 2.0 / 0 | 100.0% / 0.83 / 1.6 / 1 |
| small submits | 100.0% / 10.19 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.4 / 31 | 6.4% / 99.79 / 1.6 / 0 | 88.9% / 23.71 / 3.2 / 1 | 100.0% / 0.83 / 1.6 / 1 |
| retry bound | 100.0% / 10.03 / 1.3 / 0 | 100.0% / 1.83 / 17.0 / 1 | 100.0% / 3.50 / 2.5 / 0 | 100.0% / 2.78 / 10.5 / 31 | 14.7% / 95.80 / 1.4 / 0 | 88.2% / 23.39 / 2.0 / 0 | 100.0% / 0.83 / 1.6 / 1 |

| Mechanism | Its own gain | Its own cost |
|---|---|---|
| Window | 2.4 and 5 times the throughput in the two overloads | 4.5% of mean latency with f withholding leaders. 99cec7e took 3.02 s there. |
| Delay estimate: the target is twice the shortest of eight rounds | 100% instead of 8.7% on slow disks | 4.6% of mean latency in `short-burst` |
| Probe: a small first block after a view with no fast round | No view change under a standing backlog | 2.9% of mean latency in `short-burst` |
| Confirmation by a second leader | 10% of mean latency with withholding leaders | None in these runs; in principle one more failed view after a sharp loss of bandwidth |
| A decrease of at most four times | 10% of mean latency with withholding leaders | One view change when links fall to 10 Mbit/s |
| Bulk class | 1.8 times the throughput with large reads | None in these runs |
| Send limit | 6% of throughput with one session | None in these runs |
| Pacing | 17% of throughput with one session | 2% of mean latency in `large-reads` |
| Small submits | 2.3 times the throughput with one session | 1% of throughput in `large-reads` |
| Retry bound | 3% of mean latency in `large-reads` | Not measured: a censored large request reaches fewer guards |

The send limit and the retry bound gain little beside pacing. They stay because pacing trusts the declared bandwidth, and they
do not.

## Wrong guesses

- **The send limit was meant to make pacing unnecessary.** With one session, runs queued for the old leader delayed those for the
  new one. The views were then empty and short, so the backlog was sent again more often than the link could carry. Throughput
  fell from 523 to 440 commands/s as the overload grew. With pacing it is 602 and 598.
- **Probing only when none of the last eight rounds was fast** let the last probe leave the history one round before the next.
  In that round the backlog passed for delay, and rounds settled at 1.5 s instead of 1 s. One view without a fast round now suffices.
- **Subtracting a fast round's duration as delay.** A follower cannot measure below the round interval, so that duration is only an
  upper bound. Windows alternated between 262 and 524 kB. Delay is now subtracted only if it was measured.
- **Doubling or nothing above a measured delay** left the window at its initial size with a 3 s round trip. Growing by the
  measured slack took the mean latency at 5,000 commands/s from 23.5 to 16.3 s.
- **A target of at most five sixths of the timeout** left too little slack there. On 100 Mbit/s links it acknowledged 85% of
  1,000 commands/s, and seven eighths acknowledges all.
- **A confirmed decrease needed two more failed views each time**, because the applied step was compared again.
- **A random first session** is unfair when a block holds one request: one of 64 sessions waited 222 s. Even a fair leader makes
  a session wait for the others, so the `progress` checker now allows one turn for each.

Carrying the window in the header would make it equal on all nodes. It was not built: it changes a stored format, and a
Byzantine leader would choose the value.

## Long round trips

31 nodes, 5,000 commands/s for 300 s, and the default timeouts. The cells are the acknowledged share.

| Round trip | 99cec7e | Now |
|---|---|---|
| 1.5 s | 100% | 100% |
| 2.5 s | 53% | 100% |
| 3 s | 13% | 100% |

## The night's controls

Mean latency in ms at 150 nodes, 30 minutes, seed 1.

| Scenario | 99cec7e | Now |
|---|---|---|
| steady | 679 | 683 |
| bursts | 1,020 | 1,023 |
| byzantine-leaders | 934 | 938 |
| disk-failures | 934 | 944 |
| fifth-crashed | 1,130 | 1,136 |
| forged-messages | 1,161 | 1,124 |
| leader-failures | 692 | 693 |
| region-outages | 1,447 | 1,438 |
| silent-nodes | 1,263 | 1,269 |
| withheld-data | 1,172 | 1,170 |

The 4 ms in `steady` are not the window's: over 200 s it has 678 ms at 99cec7e, and 682 ms both just before and just after 59e9613.

## The sweep

`benchmarks/congestion_sweep.py` found the unfair session order with seed 1, in 2 of 202 experiments. Seed 2 had no failure in 400, and
at worst 90.9% of the peak throughput. The fresh seed 3 had none in 500, and at worst 94.8%.

The sweep compares an overload with the same cluster's lower rates. A variant that also compared it with higher rates, and kept the
default run interval, failed 1 of 220: with 16 B commands on 10 Mbit/s links, twice the capacity committed 66% of the commands
that ten times did. The likely cause is that a higher rate puts more commands under each request's 128 B of overhead. The load
generator cannot merge requests, because their boundaries are a function of the specification.

## Live

Both cases ran for 90 s with 16 nodes, on a shared 32-core machine. Cells are the advised run, then the control.

| Case | Acknowledged | Longest commit gap | View changes |
|---|---|---|---|
| `oversized-batch`, on 15 Mbit/s links | all 246,646, in both | 1.2 s, 1.3 s | 0, 0 |
| `large-commands`, seed 3 | all 90, in both | 17.2 s, 16.9 s; both ended 1.8 s after the healing | 1, 1 |

In the simulator, 99cec7e acknowledges 8% of that scaled `oversized-batch`.

## An open case of overload

`benchmarks/congestion_sweep.py --seed 31` fails one of 500 experiments: `overload-31-224-x20`, with 5 nodes, 10 Mbit/s, a round
trip of 2.9 s and commands of 466 kB. It commits 0.21 commands/s when 2.3 are offered, and 0.31 when 0.34 are: 68% of the peak. No
promise fails, and the result is the same without the advisor. A block holds one to four commands, and for minutes at a time only
one. The trace shows the window falling below two commands; why it does so more under overload is not established.

## The rules at bfa1273

The congestion window moves in quarter octaves from 2 KiB to `cluster.max_block_bytes`. It starts at
what the declared bandwidth carries through the relay tree in a quarter of the base timeout, at most
2 MiB. Its target is a round of twice the recent shortest one: at least half the base timeout, and
at most seven eighths of the timeout. A block that is certified within the target raises it to what
that size and duration imply, at most doubling it. A slower round lowers it likewise, and a failed
block to a third of that block's size, but by at most a factor of four at a time. Another leader's
slow or failed round counts only once a second leader's confirms it. After a view with no fast
round, the next view's first block gets an eighth of the window, to measure the delay.

Each new leader is sent a session's backlog again. These limits keep that traffic from displacing
new commands.

| Limit | Value |
|---|---|
| One request | 32 KiB, or less if that takes over a sixteenth of the base timeout to reach all nodes; or a single command. A signed request cannot be split, and one that no block can carry would block every session. |
| One message | 128 KiB, or a single request. The leader can propose the first requests while the others are in transit. |
| Pace | At most a quarter of a round's worth of requests waits on the link, at `network.bandwidth_mbit_per_s`. |
| Send limit | One leader holds six times the bytes that one block acknowledged, within the session's mempool quota. The limit starts at the session's share of what the link carries in one round, and decays only while it binds. It is never below one request, or below 2 MiB divided by the session count. |
| Retries | 512 KiB/s per session. A retry beyond that carries no request, and only asks for a missed acknowledgement or leader change. |

## Rounds that are slow at any size

A run of `stretch-timeout` leaders shrank the window to one request, although their empty blocks were as slow as their full ones. We expected
the cure to be a faster recovery. The cells are mean latencies in seconds at 150 nodes and 20,000 commands/s, with f such leaders for 520 s.
Seed 821096753 has eight of them in a row.

| Rule | Seed 821096753 | With a fixed timeout | Seed 1 | Seed 2 |
|---|---|---|---|---|
| Before | 9.43 | 7.26 | 5.71 | 5.69 |
| Not kept: below the initial window, a fast round multiplies it by 2.8 instead of 2 | 9.11 | | | |
| A failed block confirms no decrease if its leader has just had as large a one certified | 7.15 | 4.68 | 4.81 | 4.45 |
| **And a certified round decreases nothing if a quarter of its size took as long in that view** | 6.39 | 4.68 | 4.80 | |

The refuted failure still counts as the first of two leaders' evidence, so a link that becomes thinner within a view costs no further failed view.
Leaders that feign a thin link, with durations that grow with the size, can still shrink the window.

## A target that allows for distance

On `wan` the shortest round is that of a central leader on warm connections, and counts as 500 ms. A distant leader or a cold connection needs
300 to 900 ms more at any size, which the target of 1 s took for congestion. With the rounding of sizes and durations, full blocks settled at
rounds of 800 ms. Beside f withholding nodes the load then fitted in some seeds and not in others, so paired runs differed severalfold.

The target is now higher by 1.5 times the longest declared round trip, which leaves a `lan` as it was. These are mean latencies in seconds of
`tests/verdict/cases/eclipsed-node.toml` without its advisor, for seeds 3 to 8.

| Added to the target | Seeds | Sum |
|---|---|---|
| Nothing | 29, 13, 19, 28, 37, 9 | 135 |
| 250 ms | 11, 6, 9, 11, 10, 10 | 57 |
| 375 ms, which was chosen | 7, 9, 8, 12, 5, 8 | 49 |
| 500 ms | 10, 8, 5, 9, 7, 7 | 46 |

With the learned night's load and f faulty nodes, 375 ms lowered the geometric mean of the mean latency by 6% in 16 runs of 90 s, and by 12% in
6 runs of 200 s. The number of view changes stayed within one. 500 ms would leave a quarter of the timeout, and gained little more.
