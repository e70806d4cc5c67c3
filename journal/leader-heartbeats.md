# No harm from a long timeout

## Problem

The longest legal timeout was the one known harm under the full guard. When the leader crashed, nodes waited for the
extension too: a fail-over took 4.1 instead of 2.1 s, and the p99 latency rose 2.8 times. The budget allowed it, because
it refills between failures.

## The rules

The limit `leader-heartbeat` keeps the baseline timeout as the *binding* one, as `early-timeout-quorum` does for a
shortened timeout. The advised timeout only limits how often it restarts.

1. A node restarts the binding timeout when it votes, and when it repeats its vote for a repeated header. Neither counts
   in the first quarter of that timeout.
2. The leader waits for the whole advised timeout once it has proposed.
3. A collector whose own timeout is lengthened ends the view at n − q + 1 timeouts, since no QC can follow those.

## Proof

The timer fires no sooner than the baseline timeout and no later than the advised one, and the earlier protocol allowed
both. Agreement, the progress deadline and the budget's bound therefore hold unchanged. A leader that crashes before its
header, or in the first quarter of the round, causes no restart, so the timer equals the control's. After a later crash
it fires within one binding timeout. Rule 3 is the certificate of the [abstention notices](rolling-restart.md).

A faulty leader can send heartbeats, and the budget still limits what that costs. `stretch-timeout` does so.
`checks/protocol/timers.py` recomputes each expiry from the traced heartbeats.

## What remains of the benefit

31 nodes on `wan` without congestion control, 5,000 commands/s, a fault of 2.9 s and an advised timeout of 6 s. The
cells have the view changes and the longest commit gap in seconds, as means of four seeds, with rules 1 and 2.

| Fault | Control | Advised, before | Advised, with heartbeats |
|---|---|---|---|
| The leader crashes | 1.2; 2.9 | 1.2; 4.1 | 1.2; 2.9 |
| Each sync takes 1.1 s longer | 1.0; 3.0 | 0; 2.5 | 0; 2.5 |
| 1.5 s longer | 0.2; 2.9 | 0; 2.6 | 0.2; 3.4 |
| 2.2 s longer | 1.0; 4.7 | 0; 3.7 | 1.0; 3.8 |
| All links have 6 Mbit/s | 0.2; 1.8 | 0; 1.8 | 0; 1.8 |
| 4 Mbit/s | 0.5; 2.3 | 0; 2.2 | 0.2; 2.7 |
| 2.5 Mbit/s | 0.8; 2.8 | 0; 2.5 | 0.8; 3.5 |

- The prototype restarted the timer only at a repeated header. On slow disks that header waits behind the leader's two
  syncs. A node's own vote needs no message, and recovers the second row.
- Where some nodes were extended and others were not, the extended ones delayed the TC, which made advice worse than the
  control. That is why rule 3 exists.
- We guessed that thin links lose the benefit because nodes without the payload ignore heartbeats. Letting them count
  changed no figure: the heartbeat itself is queued behind the payload.
- A single sync or transfer that outlasts the baseline timeout still looks like a crash. A node handles no event during a
  sync, so telling them apart needs a heartbeat from the runtime. That was not built: in these cases the long timeout
  never lowered the mean latency by more than 1%.

## Under the costliest known advice

The longest timeout with faulty leaders and peers, over the control, for the first 700 s of three scenarios of the night
and seeds 701 to 703. The mean latency is at most 1.01 times the control's in `leader-failures`, and 1.02 times in
`disk-failures` and `byzantine-leaders`. The p99 latency is at most 1.02 times, and a fail-over takes 2.15 s in both arms.

## The heartbeats of `stretch-timeout` were never sent

The behavior overrode `wrap_step`, which also handled the behavior's timer. The heartbeat timer therefore stayed expired,
and the faulty node handled it a million times per simulated second. A run of 200 s with 10 nodes took 157 s, and its
`timer_late` records exceeded the frame limit of 1 GiB, so `trace` failed. The final method `run_step` now handles the
timer, and that run takes 3 s.

We also tried to extend the faulty leader's own round timer, which expires before its stretched proposal. That weakened
the behavior: its guard no longer saw the timeouts, kept a longer timeout than the followers, and proposed too late. Four
nodes reached round 145 in 63 s with the extension, and round 82 in 66 s without it.

## The rules at 87b7b85d

A timeout that advice has lengthened applies only while the leader is alive. The baseline timeout limits its silence.
That timeout restarts at a late vote, and at each repeated header that gets a vote.
