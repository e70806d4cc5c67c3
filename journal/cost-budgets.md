# Bounding the cost of legal advice

**Problem.** An alarm cost the advisor one streak, 8 s, after which it could do the same harm again,
and a long timeout on a dead leader raised no alarm at all. Legal timeouts doubled the mean latency.

All figures are mean latency as a ratio to the control's, in the simulator at 150 nodes, with one seed,
4 sessions and 1,000 to 5,000 commands/s. Runs last 300 to 600 s, so the initial content of a bucket
weighs three to six times more than in a 30-minute run. `benchmarks/advice_cost.py` has the advisors.

## Each mechanism's own gain and cost

| Scenario, advisor | Neither | Budgets only | Early-timeout quorum only | Both |
|---|---|---|---|---|
| A fifth slow by 800 ms, `rotating-timeouts` | 1.891 | 1.153 | 0.999 | 0.999 |
| A fifth crashed, `longest-timeout` | | | 1.964 | 1.035 |
| A fifth crashed, `faulty-leaders` | | | 1.238 | 1.030 |
| f crashed, `rotating-delays` | | | 1.678 | 1.026 |
| A fifth crashed, `good` | 0.618 | 0.618 | 0.620 | 0.620 |
| A fifth slow by 800 ms, `shortest-timeout` | 0.941 | 0.987 | 0.939 | 0.988 |

The empty cells were not run: those advisors shorten no timeout. The quorum costs `good` one more
message exchange per dead leader, which is 0.3% on a LAN. The budgets cost `good` nothing here, but the
last row shows their price. Deposing slow leaders early was a gain, and a node cannot tell it from
deposing correct ones, so it pays and the gain is mostly lost.

## What a token bucket per node missed

**Long timeouts can rotate too.** With f nodes down, two nodes with a long timeout delay every
timeout certificate, and the advisor has 50 such pairs. With only a node's own charges
`rotating-delays` reached 1.238. Now every node pays for the time from its own timeout to the
certificate: 1.026. An outage causes the same charge with no advice at all, so these shared charges
stop at a debt of two base timeouts. The cost is that longer timeouts are withheld for up to 400 s
after an outage. Leaders and batch limits have shared charges for the same reason: any majority can
nominate, and a node that leads one view in n would never spend its own batch budget.

**A slow leader need not have slow rounds.** The first version compared an advised leader's rounds
with the baseline leaders' mean, and let a short round cancel a long one, to absorb jitter. But a
leader that delays every block by 350 ms has one round of 750 ms, two of 400 and one of 50, and each
command is 350 ms late. A leader with a thin uplink does not change any round's length.

| Advised leaders | Signed round times, 3% margin | Short rounds earn nothing, 1% margin | With the delay from header to payload |
|---|---|---|---|
| f delay by 350 ms | 1.266 | 1.036 | |
| 20 delay by 380 ms | 1.439 | 1.048 | |
| 30 have 150 Mbit/s | | 1.218 | 1.071 |
| 30 are 100 ms away | | 1.082 | |
| One distant region of `wan` | | 1.059 | 1.059 |
| `good` on `wan` | | 0.934 | 0.934 |

The first column's advisor named all faulty nodes, and the others' named the first 24 nodes. A distant
region was still uncharged: its leaders are near each other, and no node sees the clients' delay.

**Advised relays were invisible.** One dead node in each of six groups, named as relays, made every
certificate wait for a fetch: 1.093 with no slow round, and with half of the nodes seeing nothing.
Charging every node for every slow round would not have seen it either. The repair is structural:
advised relays serve at most a quarter of the groups, so the others hold a quorum, and must have
signed the parent certificate. Together they give 0.999.

**Empty blocks raised no alarm.** `session-omitted` ignores empty blocks, because the load may have
stopped. The budget instead charges when an omitted session is served again within 32 blocks. With f
leaders that censor every session, `faulty-leaders` costs 1.059.

## Three leaders that cost more than their rounds show

These were found by probing outside the night's scenarios, with one seed and 300 to 2,000 commands/s.
`examples/search/` keeps each as an experiment.

| Advised leaders | Nodes, duration | Before | After | `good` before and after |
|---|---|---|---|---|
| In a region 310 to 360 ms from the others | 150, 900 s | 1.180 | 1.020 | 0.920 |
| In South America on `wan`, with all clients in Asia | 150, 900 s | 1.126 | 1.032 | 0.963 |
| Hold every command for 500 ms | 31, 600 s | 1.358 | 1.049 | |
| Hold it for 100 or 250 ms | 60, 600 s | not run | 1.079, 1.078 | |
| Behind a latency fault of 15, 30, 60 or 100 ms | 60, 600 s | 1.054, 1.118, 1.136, 1.110 | 1.054, 1.076, 1.043, 1.054 | |
| With 100 ms per fsync | 60, 600 s | 1.099 | 1.045 | |

**Distance** is now charged from the declared network: the round trips to the clients and to a quorum
join the payload's delay, and are compared with the baseline leaders' mean. Two options were rejected
without being built. A cap on one region's share of the views would forfeit the 4 to 8% that `good`
gains from central leaders, and does nothing when each node has its own city. Measuring needs a new
message, or clients' timestamps, which Byzantine clients could forge.

**Holding commands back** leaves every round punctual. Charging for a session's absence from a block
would miss a leader that lets one run through, or colluding leaders that keep a constant lag. All of
them shift commands toward the end of a span of advised views and the baseline view after it, so the
guard charges that shift. A rising load shifts them too, so 8 s are carried uncharged. At 50 nodes over
30 minutes, `good` kept its trace digest in `bursts`, `byzantine-leaders`, `region-outages` and
`withheld-data`. The price shows under a rate that is redrawn each second with a log deviation of 0.5:
no change in `bursts`, but 771 ms instead of 738 ms in `fifth-crashed`.

**An undeclared delay** lengthens one round per view by its length, but a command pays it about four
times: to the leader, to the quorum and back, and to the client. So a 30 ms link fitted into the refill and the
margin. Counting the first half interval of a difference twice repairs it. Doubling all of it was not
tried, because one very slow round would then withhold good leaders for twice as long. In five of the
night's scenarios, `good` changed by under 0.1%. A smaller margin is the remaining option for the 1.076.

## Other decisions

**A restart forfeits credit.** Storing only debts, in steps of an eighth of the base timeout, needs
no write while advice costs nothing, and one per 25 s and use while a debt is repaid.

**The checker counts only a node's own charges.** They follow from the traced times and parameters, so
the trace holds no balance. The guard charges at least as much, so its balance never exceeds the
checker's.

**The deadline excludes the wait for the call.** A leader enters a round 378 ms before the majority
whose reports trigger the advisor's call, so a deadline of 300 ms rejected a 1 ms advisor. Counting
from the round's paced start would repair the leader, but not a node that is near the leader on a WAN.
Counting from the round's end would accept advisors that are too slow. Only the advisor's host knows
the wait, so it writes it into the hint as `call_delay_ms`, and overwrites any value from the advisor.

## The rules at bfa1273

| Use | The node's own charge, when it followed the advice | Its shared charge, whatever advice it had |
|---|---|---|
| A longer timeout | The time that it waited beyond the baseline timeout | The time from its timeout to the timeout certificate |
| A shorter timeout | A round that failed although its leader had proposed | The same, if other nodes' signals forced the timeout or its own timeout was extended |
| A leader | For a leader that it endorsed: a failed round, and the time by which rounds were slower than the mean under baseline leaders. For any advised leader: the added wait of commands. | Failed and slow rounds of any advised leader; the absence of a busy session that an advised leader omitted |
| A smaller batch limit | One round for each full block | The same |
| Peers | A certified round whose block it lacks | None |

- A timeout is extended by at most the balance, rounded down to an eighth of the base timeout. So it
  never exceeds the baseline timeout by more than one base timeout.
- A charge above the balance leaves a debt, which the refill must repay first. With the defaults, a
  second of debt withholds the use for 100 s.
- Shared charges stop an advisor from spending the budgets of one group of nodes after another.
  Faults alone can cause them, so they take a debt to at most two base timeouts.
- A restart keeps each debt and forfeits each credit. A node that has lost its disk starts at zero.
- A larger batch limit has no budget, because the congestion window bounds the block.

The checker does not read the guard's balances. It keeps its own token bucket for each node and each use of advice, which holds one base
timeout and refills at `guard.budget_percent` of the time between the node's evaluations. It charges what the trace proves:

| Use | In force when | Loss |
|---|---|---|
| `longer-timeout` | `timeout_ms` is above the baseline's | The wait beyond the baseline timeout. |
| `shorter-timeout` | `timeout_ms` is below the baseline's | The wait in a round that ended early although its leader had proposed. |
| `leader` | The node has a nominee | Under a leader that the node nominated: the wait in a failed round, and the part of a certified round beyond `slow_round_ms`. Under any advised leader: the added wait of commands. |
| `batch-limit` | `batch_limit` is below the baseline's | One round interval for each evaluation that follows the commit of a full block. |
| `peers` | The node has advised peers | The wait in a certified round whose block the node lacks. |

A wait counts from the round's start and ends at the node's timeout at the latest, so a pause of the node is not charged to advice. A
restart forfeits any credit and keeps the debt, apart from losses that no completed sync had covered. After a lost or rolled-back disk the
balance is zero.

A use can lose time only while it is in force, and an advised leader stays for one view, whose waits can show in the next. A run without a violation therefore meets the
promise's bound in every interval. The guard charges more than this table, such as losses that other nodes' advice causes.
The verdict's comparison with the control covers those.

## The rules at a10a56b5

Each request carries its client's signed stamp of the round, from which the guard compares each session's waits under
advised and under baseline leaders. The last 15 rounds of a wait count, other than failed ones.

A node also pays for losses that other nodes' advice may have caused, so an advisor cannot spend one group's budgets
after another's. A restart keeps debts and forfeits credit. The debts are in the signing record, so they survive a lost
data directory. A node without that record assumes for each use a debt of two views at the largest timeout. That applies
to a replacement host, and to a host that first starts while the others commit, since no peer can tell the two apart. By
default, it then withholds those uses for 80 minutes.
