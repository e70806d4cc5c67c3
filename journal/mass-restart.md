# A mass restart of 1,000 live nodes

## Problem

At 99cec7e, 1,000 nodes on twelve 8-core hosts at 20,000 commands/s did not recover within 100 s from the restart of a
third of the nodes, or of all. The simulator recovered in seconds.

The hosts are AMD EPYC VMs. Their traffic crosses tunnels that use their own cores, and the first touch of free memory
costs them 2 to 5 ms per MB. *Recovery* below is the time from the restart until the median latency of each second stays
under 1.5 s for 10 s. *Memory* is the mean proportional set size per node on the fullest host; *peak* is the largest
resident set of any node, shared pages included.

## Steps

Each row is one advised run, so small differences mean nothing.

| Code | Fault | Recovery | p99 | Memory; peak |
|---|---|---|---|---|
| Congestion window and pipelined catch-up (670aa0b) | all | none by the end of the load; median 27 s | 43.6 s | 227; 358 MB |
| The same | a third | still draining after 60 s | 34.2 s | 199; 564 MB |
| With the poll (983d701) | all | 11 s, but one host lagged for 20 s | 12.9 s | 114; 179 MB |
| With fetches within a host too (a draft of 34d576b) | a third | 5 s | 8.6 s | 93; 136 MB |
| The same (34d576b) | all | 11 s, and no host lagged | 12.8 s | 81; 124 MB |

We did not run the restart of a third with the poll alone. `benchmarks/scale/records/` has all later runs.

**The first bottleneck was the restart query.** Each node connected to all others and asked again every second. All cores
were busy for 10 s, and for over 25 s on the slowest hosts; the first TC formed 14 s after the restart. With 333 restarted
nodes, each received 2,000 to 2,900 answers. Now a collector gathers the nonces, polls all nodes once with their Merkle root,
and returns one aggregate signature. All nodes have caught up 3 to 4 s after the restart. The cost is four message types,
and about a second of delay if a node's first two collectors are down.

| Option | Why not |
|---|---|
| Trust the signing record, and skip the query | A node whose directory and record were both rolled back could vote twice. |
| Authenticated datagrams | Still n² steps and key agreements: we estimated 4 s of all cores. |
| Backoff, and asking only a quorum | At best a constant factor. |
| A nonce in a block header | It needs a quorum that is voting. |

**The second was duplicate payload.** The relay tree sends a block between hosts 32 times. When it was late, each node
fetched the block from another host, and then from three more. While about 90 MB were committed, a node received 40 to
140 MB of payload responses and up to 58 MB of sync responses besides. Rounds took 2 to 3 s with half of the cores idle.
With the rules in [the last section](#the-rules-at-bfa1273), these are 2 and 4 MB.

We blamed those rules for the latency under Byzantine nodes below, and for `equivocate` that was wrong (see after the table). Mean latency in ms for three seeds, on 150
simulated nodes and five hosts, with 49 Byzantine nodes for 90 s. Runs diverge in their leaders, so single values are noisy.

| Behavior | Without the rules | Stagger up to one base timeout | Up to a quarter (kept) |
|---|---|---|---|
| `selective-send` | 1,325; 1,106; 930 | 1,046; 5,750; 1,118 | 1,062; 1,882; 954 |
| `withhold-payload` | 2,706; 1,897; 2,351 | 3,656; 2,162; 4,504 | 6,400; 1,785; 3,159 |
| `equivocate` | 1,360; 1,634; 2,039 | 5,410; 2,215; 1,645 | 5,465; 2,252; 1,698 |

The run with 6,400 ms ended in a streak of failed views with 94% acknowledged, and no promise failed. Applying the lag rules
only on hosts without a recent voter gained nothing, and was dropped. One host, or few nodes per host, keeps the old rules.

The 5.4 s under `equivocate` came from another rule of the same change: a new leader waited 100 ms for its clients. After a TC, an
equivocator's first two blocks are otherwise both empty, and so equal. With the wait they differed and were large, so more views failed,
each with a block that lengthened the timeout and shrank the window. The wait is meant for a late handover, and now applies only
there. Seed 1 took 5,041 ms; 2,223 ms with the [confirmed backoff](timeout-schedule.md#leaders-that-stretch-the-timeout) alone; 1,323 ms
without any wait alone; and 1,293 ms with both changes. Seeds 1 to 8 take 1,189 to 1,562 ms.

## Wrong guesses

- **That a few pinned cores would reproduce it.** 42 nodes on four cores recovered with two failed views. Both causes
  need either n² to be large or a link between hosts.
- **That memory had to be cut first.** Page faults took a quarter of all CPU samples on fresh VMs, and huge pages did not
  make them cheaper. But memory fell with the duplicates. Leases were halved in the same commit, and not measured alone.
- **That blocks of 50,000 commands were too large.** Without the duplicates they take 0.6 s.

## Saturation

A catch-up no longer counts as saturation. On two pinned cores after a 33 s outage, 36 nodes used 1.3 to 1.9 cores and were not
marked. With 20 busy loops beside them they used 0.1 and were marked, and so were 44 nodes on one core, which never drained.
Outside load that takes less than 40% of a host during a catch-up goes unnoticed.

## Where the simulator differs

`benchmarks/sim_against_records.py` repeats each record with `hardware.host_count = 12`. The host costs were fitted to the runs
at 983d701 and the draft above, which are not records. Throughput, block counts and medians agreed wherever we compared them.
Recovery did not:

- After a restart of all, the simulated poll ended 0.1 s after the first TC, and the live one about 1 s before it, so the simulator lost
  three views instead of two. We first counted the abstention from the highest view in the poll's result. That is safe and is kept, but it gained
  nothing here. The cause was that a simulated node's timers began before its `cpu.restart_ms`, which lasts up to 2.5 s on a shared host.
  They now begin after it, and both runtimes lose two views. The advised arm's longest commit gap went from 14.2 to 12.4 s, against 12.8 s
  live; the control's is still 14.2 s against 12.3 s. All eight arms of the four records are within every tolerance at 39444cb.
- In the newest steady records the medians agree, but the live p99 is 1.6 and 2.0 s against 1.1 s. We did not isolate the cause.
- After a restart of a third, recovery takes 0 to 10 s in either runtime. We attribute the spread to whether the next leaders
  abstain. A tolerance of 25% on one such value needs equal leader sequences, or a mean over many seeds.
- A lost host is an unscheduled fault, so the live verdict has `not_checked` for recovery, and the simulated one `unharmed`.

With one shared host of 8 cores, the simulator agrees with all ten cases of `sim_against_live.py validation`, run live at 05133d3.
Without `hardware.host_count` it agreed with eight: both 150-node cases were too fast.

## Runs that lost a VM

Two VMs vanished, which was no part of the experiment. One ended a first attempt at `correlated-unguarded`, which has no record.
The other hit the control of `third-restarted-2` at 26 s, so more than f nodes were down until 80 s. All commands were acknowledged,
and recovery took 32 s, but the host's evidence was lost and the verdict is `inconclusive`. `all-restarted-3` then ran on eleven hosts.

## The rules at bfa1273

In a cluster of more than 32 nodes, it sends the nonce to two of twelve *poll collectors* instead, and to the next two every
half `base_timeout_ms`. A collector sends all nodes the Merkle root of the nonces that it has received, and each node that has
its disk signs that root with its view. The aggregate of q such shares, with the nonce's Merkle path, replaces the answers, so
a restart of all nodes takes O(n) messages. After twelve attempts the node also asks 32 peers at a time. A node serves a burst
of 16 restart queries from one member, and then 16 per `base_timeout_ms`.

With at least four nodes per host on several hosts, the hosts' links are the scarce resource, and the nodes adapt to that:
- A node whose payload is late first asks a recent voter on its own host. The host's nodes then take turns to ask a
  remote peer, so the first copy that crosses the link reaches them all.
- A node that catches up selects three in four sources on its own host, if that host has recent voters.
- A node that lags by at most two views fetches nothing while late relayed blocks still advance it.
- After a handover, the new leader waits at least a quarter of the round interval before its first proposal, so that clients can follow it. After a failed view it proposes at once.
