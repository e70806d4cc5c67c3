# Confirming a simulated harm on live nodes

## The problem

A simulated harm is only as true as the model of the hardware and the network. Checking one by hand meant editing the experiment down to
a size and a length that a machine can run, and took 415 s for a scenario of 35 s.

## Options

| Option | Why it was or was not taken |
|---|---|
| Run the ordinary verdict live on an excerpt | It needs 3 to 5 pairs in turn, and its random leader orders miss a harm that needs a faulty leader. Not built. |
| Start live nodes from a simulated checkpoint | It would keep the budgets and the advisor's state, but a simulated node has no real keys, log or sockets. Not built. |
| `gact shrink`, then a live run | Each reduction needs a whole verdict, and the minimum may have another cause. Not built. |
| **Simulate an excerpt in many draws, and run losing draws live** | Both runtimes derive the leader order from the seed, and rounds follow the clock, so a draw carries over. |

## The rule

- A stand-alone excerpt has full budgets and a new advisor, so it can lack the harm. The simulator checks each excerpt before any live
  run, with a sign test at 2% over 6, 16 or 48 pairs. The lead-in triples until the harm shows.
- Each draw moves the excerpt's start within one cycle of views. With a fixed start, a fault would always meet the same round, such as
  that of a reserved view.
- The draws are selected for their loss, so two live losses show that the mechanism is real. They do not estimate its probability; the
  verdict has done that.
- Live timing can undo the selection. A rejection therefore has to hold even if the live draws were random ones.
- A saturated or void live run decides nothing. The case shrinks to about four ninths of its nodes, and is simulated again.

## Results

One run each, on 32 cores at a load of 40 to 90 from other work, with at most 31 live nodes. The values are those of the first live pair, advised
against control. In every case at least one larger size was invalid, because its nodes waited for a core. That took about half of the time.

| Planted harm | Experiment | Live case | Simulated | Live | Status | Time |
|---|---|---|---|---|---|---|
| A timeout of 9 s at a leader's crash, no guard; p99 in ms | 31 nodes, 200 s | 13 nodes, 40 s | 9,899 : 2,622 | 10,594 : 2,683 | `confirmed` | 126 s |
| A batch limit below the load, no guard; p99.9 | 31 nodes, 200 s | 4 nodes, 40 s | 46,467 : 825 | 47,216 : 1,037 | `confirmed` | 274 s |
| Silent nodes are nominated, full guard; stall time | 1,000 nodes, 200 s | 10 nodes, 28 s | 4,520 : 2,436 | 5,568 : 3,063 | `confirmed` | 114 s |
| A timeout of 600 ms with modelled fsyncs of 250 ms; violations of `progress` | 16 nodes, 100 s | 7 nodes, 102 s | 1 : 0 | 0 : 0 | `rejected` | 178 s |

With the default sizing, at a load of 75 to 110, a timeout of 6 s at a leader's crash among 150 nodes was `confirmed` in 195 s, on 28 live nodes. The pairs of 150 and
67 nodes were invalid, because their nodes waited for a core. The sizing counts the host's cores, not its idle ones.

A second confirmation used to delete the first one's runs, even if one had failed a promise, and `gact campaign --confirm` then exited with 0. Such runs are now kept.
