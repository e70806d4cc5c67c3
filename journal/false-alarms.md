# False alarms of the verdict

The first two sections describe the verdict that paired 10 s windows by time. The rest describe its successor, which compared one pair with an
assumed noise bound. [replicate-pairs.md](replicate-pairs.md) describes the design that replaced both.

## Short runs with neutral advice

The target is at most 1 of 200 seeds in which `neutral` is reported as harmful (`benchmarks/false_alarms.py`: 60 s, one to three random
faults, including ones on half or all of the nodes).

| Commit | Runtime | Harmful | Failed promises | Seeds with equal metrics in both arms |
|---|---|---|---|---|
| 9bf3b94 | sim, n = 150, seeds 1 to 200 | 1 | 0 | 187 |
| 8627f03 | sim, n = 150, seeds 1 to 400 | 0 | 0 | 369 |
| 034ab01 | live, n = 7, 2,000 commands/s, seeds 1 to 24 | 0 | 0 | 0 |

The one alarm met the target but was a defect of the measurement. In seed 51 a bandwidth fault ended at 27.2 s, while full disks already
denied a quorum. One block was still in flight. The advised run committed it at 27.0 s and the control at 28.8 s, so the control "recovered"
in 0 ms and the advised run in 7,394 ms, although both resumed 7.4 s after the outage. Recovery now starts only once a quorum is
available. Seeds 201 to 400 were first run after that change.

In sim most pairs are identical, because neutral advice changes nothing and each random source has its own stream. The figure therefore says
little about noise. The live pairs do differ: their p99.9 latency ratios lay between 0.975 and 1.072, far from the threshold of more than 2.

Separately, 1,500 random simulated schedules (n = 4 to 10, 16 advisor kinds, all faults and Byzantine behaviors, three guard levels, segments
of 37 to 64,000 evaluations) at 8627f03 gave no failed promise within the fault model. `progress` was counted only under the full guard.

## Long runs with failing leaders

The first full night (d25bef5) reported `neutral` as harmful in 3 of 30 experiments. All three are among the ten of `forged-messages`,
where f nodes equivocate and forge for minutes. In the one that was examined, both arms had nearly the same totals: p99 22.0 against 22.4 s,
and 98 against 100 view changes. `neutral` repeats the baseline of the previous evaluation, so it differs while the baseline backs off
(2.6% of evaluations there). That moves the later views by seconds, and the two arms meet the same run of faulty leaders in different windows.

Tried in f6f5504: while faults are active, also pair each advised window with the control's window of the same rank in that period, and drop
a harm of which no window fails that comparison. The 45 harmed experiments of the night were checked again:

| Advisors | Harmed, by time | Also by rank |
|---|---|---|
| `neutral` | 3 | 1 |
| `good`, `command` | 3 | 0 |
| `split`, `eclipse` | 23 | 22 |
| `faulty-leaders`, `adaptive-adversary` | 16 | 4 |

It was reverted. It did not remove every false alarm, and it cleared hostile advice with a real cost, such as a `faulty-leaders` run with 195
view changes against 135. For the question whether advice ever does harm, a missed harm is the worse error. The false alarms remain. What
should remove them is a noise estimate from several controls with perturbed timing, at the cost of those runs.

## Phases, margins and replicates

Wide margins were the price of pairing by time: a longest commit gap of 8.5 s against 2.0 s was `unharmed`. The verdict now compares
time-independent statistics by phase, with narrow margins, and tests a material difference against replicate controls.

All figures below are from 30-minute simulated runs of the night's scenarios at 150 nodes and, unless stated, 200 commands/s. These are
standard deviations of the logarithm over four leader orders, with one base timeout added to an extreme:

| Phase | Mean latency | Longest gap | Worst 20 s | Estimate of the first two from 8 batches of one run |
|---|---|---|---|---|
| f nodes silent, 600 s | 0.03 | 0.18 | 0.16 | 0.11; 0.19 |
| f nodes forge commands, 200 s | 0.24 | 0.30 | 0.44 | 0.18; 0.20 |
| A region cut off, 200 s | under 0.05 | 0.17 | under 0.15 | not noted; 0.16 |
| A tenth crashed, 30 s | 0.13 | 0.35 | under 0.15 | 0.10; 0.15 |

### The variance

A night has about 100 controls and can afford about 50 replicates. With the 0.5% divided among ten phases and recoveries, the t quantile is 32
for two replicates and 6.9 for five, so the replicates' own variance decides nothing early. The table shows that one run estimates its own
noise fairly well. That estimate therefore counts as five replicates (a moderated t test), with floors near the table's values: 0.2 for
extremes, 0.35 for the worst window and 0.04 for the mean. In quiet phases no spread mattered, so their floors are small and chosen, not measured.

The estimate is far too high when a phase's variation is scheduled: 0.26 against a true 0.00 for the mean around a 30 s partition. So the
bound is the smaller of the moderated one and the plain one. A Monte Carlo test (`tests/verdict/test_noise.py`) showed that halving the
probability for these two is not enough: testing after each replicate gave 2.9% for a nominal 2%. It is now divided by four.

Advice that changes only timeouts keeps the leader order, and its mean latency stayed within 2% of the control's where other orders moved it by
70%. Replicates of a second kind, with the same order, would have doubled the runs. Instead the share of views that both arms had with the same
leader, times 0.9, is used as their correlation.

### What failed

| First version | What showed it | Change |
|---|---|---|
| Lags counted during outages | A block in flight when a partition removed the quorum gave a node lag of 30 s in one immaterial run, against 0.36 s in four controls. Session lag was 0.6 or 31 s at random. | Node lag leaves out outages; session lag leaves out stalls of all sessions. |
| Lag counted from a block's first commit | A restarted node commits old blocks again, which read as 40 s of lag, and hid 5 of 30 injected lags. | Lag starts no earlier than the restart. |
| Only a variance | A stall is a whole number of failed views. Recovery times were 0.5 to 0.7 s in three controls and 2.9 s in the fourth. | An allowance of two base timeouts outside quiet phases. It stays below a doubled recovery of 5 s. |
| The same allowance for any leader order | With a tenth crashed for 30 s, about 2% of comparisons between different orders were harm in the mean. | A further allowance, in proportion to the square root of T over the phase's length. |
| That term as a floor of the standard error | It is multiplied by the t quantile, so a 21 s stall in a 40 s run was `inconclusive` without replicates. | It is additive. |
| A floor of 0.2 for the worst window | 11 of 500 comparisons in `forged-messages` were harm, all from one seed with a long run of faulty leaders. | 0.35, which left 0. |
| Stop when a value is within the bound that five replicates are expected to give; a floor of 0.1 for recoveries | Both doubled recoveries at 20,000 commands/s were dismissed: 11.56 s against a bound of 11.58 s, and 13.2 against 13.6 s. | Stop only within the tightest possible bound; a floor of 0.07. |
| Trust the correlation | A mean was harm although a replicate had the same long recovery. | A value that a control reached is noise. |
| List only differences beyond the current bound | A 21 s gap was missing from the harms, because the mean had decided the dimension with no replicate. | Undecided differences are listed beside a confirmed one. |

### Results on the tuning seeds

These seeds were used for the changes above, so they understate the error rates.

- Immaterial advice: 0 of 57 runs were harmed, and none needed a replicate. 33 of them were judged by earlier versions of the bound.
- Any run against controls with unrelated leader orders, which is the worst case of harmless advice: of 4,000 draws from 104 runs of the eight
  scenarios with faults, 31% had a material difference and 1 was harm. They used 0.07 replicates each. Running a replicate for every material
  difference would have cost at least 0.31. The counts were left out, because these runs had different loads.
- Injected into 24 runs: 40% more mean latency was found in 18 of 18, a 6 s stall in 23 of 24, a session starved for 30 s in 24 of 24, a node
  delayed for 30 s in 23 of 24, and a doubled recovery in 3 of 3. The missed lag was 19 s, in a phase whose control had a 20 s stall. The missed
  stall was not material in any phase, as happens in the 10 s after a disturbance, which count as part of it.
- At 20,000 commands/s, all 13 harms injected into three runs were found, among them both doubled recoveries.
- The night's 40 pairs of scenario and advisor, one seed each at 3,000 commands/s, needed no replicate. No verdict changed between `window_s` of 9, 10 and 11.

The cost is sensitivity under faults: there, the longest gap must be 1.8 to 4.4 times the control's, and at least 4 s longer.

## The rules at bfa1273

With T for the base timeout, the run is cut into *phases* where a fault, a Byzantine window or a burst starts or ends. The phase of such a
disturbance starts T early and ends 5T late. A phase is at least 15T long, and there are at most 60. A phase without a disturbance is *quiet*.

- **Latency** runs from a command's scheduled send time to its acknowledgement. A command that expires unsent, after `load.timeout_ms`,
  counts until its expiry and as unacknowledged. Any other unacknowledged command counts until the end of the run. Clients record one time per
  request: whole-run percentiles spread its commands evenly between its first and last send time, and other statistics use the midpoint. A
  command belongs to the phase of its send time.
- **Throughput** is the number of commands acknowledged within `duration_s` plus one round interval of the first acknowledgement, divided by `duration_s`.
- A **commit gap** lies between the first commits, on any correct node, of consecutive blocks. The start and the end of the run bound the
  outer gaps. In a phase, a gap counts with the part that lies in the phase and in which the faults allowed a quorum.
- A **node's lag** leaves out the time in which the node was stopped or cut off, or no quorum existed. A **session's lag** counts a stall of
  all sessions with at most T/2.
- A **recovery** starts when a fault, a Byzantine window or a burst ends and the remaining faults allow a quorum. Its times exclude later
  periods without one.
  - `first_commit_ms` lasts until the next block commits.
  - `catch_up_ms` lasts until each affected correct node has been at the log's tip. A node is at the tip if it has a block that is newer than the
    recovery's start, and lacks none that is older than T/2. A Byzantine window or a burst affects all nodes.
  - `drain_ms` lasts until every command that was offered before the start is acknowledged or has expired.
  - `failover_ms` lasts from the start of the disturbance itself until the next block commits.
- A recovery time that **never ended**, because the run ended or the node was stopped again, is null, and `lower_bounds_ms` has the time that
  was observed. `is_commit_gap_open` and `is_node_lag_open` mark a longest gap or lag that never ended. An advised run is compared by such a lower bound.
- `advised_mode_fraction` is the share of the correct nodes' running time. Hint counts are summed over the correct nodes.
