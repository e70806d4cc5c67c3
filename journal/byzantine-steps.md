# The cost of simulating Byzantine nodes, fetches and catch-up

## Problem

With f equivocators among 100 nodes on `wan` ("equivocation"), or with 20% withholders among 1,000 nodes under jitter and loss
("withholding"), Python steps took 70% of a run. We counted each step by its cause. Under withholding, 66 of about 230 steps a round
were fetch timers, split by comparisons with peer ids. Another 20 to 30 were downloads, whose steps are specific to one node.

## Each change's own gain

Each row compares one commit with its parent: CPU time of an arm with its checks, in turns on one busy host. The night's scenarios
were shortened to a sixth. Where a change alters the trace, the two runs also differ by chance, by up to about 10%.

| Change | Gain | Trace |
|---|---|---|
| One logic for all nodes. A behavior asks whether the node is its own only when a step's input or effects concern it, and twins start with their window. | `forged-messages` 10%; the other three scenarios 0 to 2% | Changes |
| Fetching, relaying and serving by arithmetic on flags instead of comparisons | **-18%** under withholding; see below | Equal |
| One waiter per timer step | Withholding 17% and 2%; equivocation -10% and -2% | Changes |
| The advised peer's milestone takes a local index | Withholding 21% | Equal |
| Twins use the first instance's parameters, and run no guard | Equivocation 9% and 15% | Changes |
| Twins take certified blocks from the first instance | Equivocation 5%, 25% and 12% | Changes |
| A gap of up to eight rounds is asked for without a download (`sync_short.py`) | Withholding 21% and 17%; `withheld-data` at 1,000 nodes 14%; equivocation 3% | Changes |
| Closed behaviors are skipped with one look-up, and a shared chunk is hashed once | 3 to 7%, not measured apart | Equal |

The protocol changes did not move mean latency under withholding: nine seeds at 200 nodes stayed within 1% of the commit before them.
Over ten seeds, the controls of `withheld-data` and `forged-messages` moved by at most 1% in mean and p99. With advised withholders as peers
(`eclipsed-node.toml`), mean latency rose by 7%, most of it in one seed of ten.

## What failed

- **The shared logic alone gained almost nothing.** Byzantine nodes differed from correct ones in their guards' states anyway. It pays
  only now that the guard is a routine.
- **Arithmetic over all waiters.** An advised peer has hundreds. Each table read after a write scanned the step's writes, and a run
  took four times as long. With the reads first it was linear, but each optional send reserved room for n copies, which took 600 MB.
  One waiter per timer step has one program for any count.
- **Asking for a single missing block by its digest** (8de78f3, reverted). It saved 4 to 8% under equivocation and lost 12 to 23% under
  withholding, where most downloads start with a gap of two or three blocks. The stateless `SyncQuery` covers those too.
- Not built: dropping the twins while a correct node leads, or giving them no requests. Both would be cheaper, and a weaker attack.

## Memory while many nodes restart

Thirty restarting nodes raised the peak from 410 to 770 MB with a state of 60 MB. We had blamed the download. The copies came from
their *own* disks: seven equal checkpoint objects each read the spilled chunks back. They now share one copy, and the peak is 442 MB.

The download had its own fault, on links slow enough for byte ranges. At 60 Mbit/s the same restart took 3,011 MB. Sharing verified
chunks through a weak table left 1,627 MB, which were ranges that waited for the next collection, and prefixes. Ranges are now views,
joined once per chunk: 402 MB.

## What remains

At 9f26bcb, as a ratio to 66a7e1c's CPU time, for seeds 1, 21 and 22: equivocation 0.51, 0.38 and 0.46; withholding 0.44, 0.56 and 0.67.
The target was 0.5. In the slowest run no single cause has more than 8% of the steps' time.

Under equivocation, clients' submissions and redirects take a third of the steps' time, because failed views subscribe the clients to
many nodes, each of which is then specific. Under withholding, the guard's calls, the kernel and the submissions lead. A long download
still runs in Python, at 150 to 400 µs a step.
