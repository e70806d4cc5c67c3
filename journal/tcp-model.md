# A TCP window on each connection

## Problem

The link model charged a message its serialization time and half a round trip. Between two network namespaces with a
round trip of 100 ms, Linux needed 600 ms for 520 kB on a cold connection, and CUBIC needed 5 s for 1 MB at 1% loss. The
model charged about 50 ms for both, so every latency on `wan` was too low.

## Options

| Option | Result |
|---|---|
| One event per packet | Not built: a round of 1,000 nodes at the default load has 360,000 packets, and about 3,000 events today |
| A window per connection that delays each large message by itself (prototype) | No new events. The median latency of 1,000 nodes rose from 1.1 s to 5.3 s under CUBIC and 2.0 s under BBR. But messages of at most ten segments bypassed the window, so splitting a payload would have looked free. Loss was a fixed cap on the window, also for BBR, and the wait was added to the time in the link's queue |
| Flights that consecutive messages share, with drawn segment losses | Chosen. No new events, and 32 bytes per connection |

## The model

- A message of one segment bypasses the window. Votes and headers therefore never touch the table of connections.
- The window's time and the link's time overlap. A message ends at the latest, over its flights, of the flight's start
  plus the link time of the remaining bytes. That link time includes the wait for the sender's other copies, because
  they open their windows together.
- A fault's delay and loss apply only to the flights before the fault's end. Otherwise a transfer of 2 MB that starts
  under 40% loss would last for minutes after the fault, in a period that `progress` counts as healthy.
- CUBIC follows RFC 9438, and halves an idle window as in RFC 2861. BBR is a slow start that ignores loss and idleness,
  with pacing at 1.1 windows per round trip. That gain is the only fitted constant.

## Against Linux

`benchmarks/tcp_against_linux.py`, Linux 7.3, 100 ms, 1 Gbit/s. Each cell has the real and the modelled median in ms.

| Algorithm, loss | Bytes | Cold | Second, after 0.3 s | Third, after 0.3 s | After 3 s |
|---|---|---|---|---|---|
| CUBIC | 32,000 | 153, 150 | 152, 150 | 152, 150 | 152, 150 |
| | 130,000 | 355, 350 | 153, 151 | 153, 150 | 355, 350 |
| | 520,000 | 560, 551 | 156, 152 | 154, 152 | 559, 551 |
| | 2,000,000 | 818, 751 | 188, 159 | 194, 158 | 769, 751 |
| BBR | 32,000 | 191, 205 | 119, 133 | 105, 95 | 101, 95 |
| | 130,000 | 396, 372 | 122, 156 | 109, 101 | 106, 95 |
| | 520,000 | 606, 564 | 123, 156 | 112, 101 | 106, 95 |
| | 2,000,000 | 806, 758 | 121, 154 | 112, 108 | 108, 108 |
| CUBIC, 1% | 32,000 | 153, 150 | 152, 150 | 153, 150 | 153, 250 |
| | 130,000 | 360, 350 | 256, 350 | 356, 450 | 456, 650 |
| | 1,000,000 | 1,832, 2,950 | 5,304, 5,200 | 5,663, 5,600 | 5,858, 5,700 |
| BBR, 1% | 32,000 | 197, 205 | 126, 133 | 107, 95 | 104, 95 |
| | 130,000 | 461, 465 | 184, 247 | 112, 202 | 162, 196 |
| | 1,000,000 | 938, 941 | 299, 245 | 210, 200 | 192, 196 |

What went wrong on the way:

- The first emulator was VDE's `wirefilter`. It dropped packets of bursts, so CUBIC needed 1,200 to 1,700 ms for 2 MB,
  and the prototype looked optimistic. Without those drops CUBIC needs 770 ms when cold and 170 ms when warm. The
  benchmark now forwards packets between TUN devices itself.
- On a saturated machine, late packets end CUBIC's slow start early (HyStart): 520 kB took 870 ms instead of 560 ms.
- The first BBR model retransmitted one round trip after the start of a flight, and gave 154 ms for a warm 1 MB at 1%
  loss, against 368 ms. A paced flight's last loss comes much later than its start.
- HyStart also fires when a sender's copies queue on its own link. Eight copies of 2 MB on 200 Mbit/s took 2,769 ms cold
  and 1,313 ms warm, against 1,064 and 713 ms in the model; up to 520 kB the model stayed within 25%. A rule that ends
  slow start after 16 ms of queueing gave 1,877 and 1,578 ms, but also 1,160 ms for a warm 520 kB at 250 ms, where Linux
  needs 467 ms. It was not kept, so the model is optimistic for CUBIC on a saturated link.

## Against a live cluster

`benchmarks/sim_against_namespaces.py`: 10 nodes with the round trips of `wan`, on 300 Mbit/s. The machine had more
runnable processes than cores, which slows only the live runs. Mean latency in ms:

| Commands/s | CUBIC live | CUBIC simulated | BBR live | BBR simulated |
|---|---|---|---|---|
| 5,000 for 45 s, before striping | 2,039 | 1,265 | 1,211 | 1,086 |
| 5,000 for 96 s, before striping | 1,680 | 1,395 | | |
| 5,000 for 90 s | 1,945 | 1,612 | 1,184 | 1,090 |
| 20,000 for 60 s, before striping | 13,095 | 1,819 | 1,723 | 1,301 |
| 20,000 for 90 s | 41,865 | 1,972 | 2,995 | 1,247 |
| 20,000 for 48 s, with two runnable processes per core | 30,339 | 2,113 | 12,976 | 1,457 |
| 2,000 for 16 s, then 20,000 for 48 s | 17,621 | 2,181 | 1,765 | 1,335 |

Without congestion control the simulator gives 950 to 1,010 ms in the first five rows. At 20,000 commands/s, real CUBIC
seemed not to carry the load. **The cause was the benchmark.** One Python process forwarded the packets of all hosts, and was
saturated: its queue ended slow start, and it dropped packets. With one process per host, on a nearly idle machine:

| 20,000 commands/s | CUBIC live | CUBIC simulated | BBR live | BBR simulated |
|---|---|---|---|---|
| One forwarding process, 60 s | 20,606 | 2,003 | | |
| One per host, 60 s | 1,835 | 2,003 | 1,279 | 1,338 |
| One per host, 90 s | 2,182 | 1,972 | 1,252 | 1,247 |
| p99 of those two | 4,467; 5,922 | 4,963; 5,427 | 2,605; 2,793 | 4,139; 4,043 |

The simulator's p99 under BBR is 1.5 times the real one. Four wrong guesses came first: HyStart on the senders' own queues,
the sessions' shared link, the machine's load, and a late start of the load. `top` during a run showed the cause at once.

## Progress

The capacity condition counts the flights of a cold connection. A random schedule at once broke its first version: a
request of 14,479 bytes needs a second flight with its header.

Explored schedules within the condition then kept `progress` without loss, but not with it:

| Version | Schedules | Broken deadlines |
|---|---|---|
| Flights only | 660 with TCP or loss | 10, all with loss and round trips above 1 s |
| And the retransmissions of copies and votes | 244 with TCP and loss | 8 |
| And a first block window within the condition | 654 with TCP or loss | 0 |

The first window came from the link's bandwidth alone. At 5% loss and 2 s, a block of 2 MB occupies its connections for
ten minutes, and all later votes wait behind it. Later windows need no such bound, because they at most double a size
that was certified in time.

## Not built

- Handshakes. A new connection costs two more round trips, and modelling that needs a record for every small message.
- A second connection for bulk messages. It would let votes pass a catch-up response, but not a proposal.

## The rules at a10a56b5

A standing cluster refuses a request whose two transfers alone exceed two thirds of the largest baseline timeout, or
whose round exceeds five sixths of the timeout.

A connection's window starts at 14,480 bytes, doubles in each round trip up to 3 MiB, and is lost after 35 s without a
large message.
