# Detecting advised leaders that censor

**Problem.** The first progress monitor relied on clients resending overdue runs to other nodes
(`pending-too-old`). The leader order changes only when half of all guards fall back, and resends
reach them too slowly. With `faulty-leaders` and f censoring nodes at n = 1,000 (sim, 180 s), nodes
stayed in advised mode 86% of the time, and p99.9 latency was 20.0 s against the control's 5.7 s
(36.2 s with the guard off).

**Options.**
- Resend to every node at once. Not built: it costs n copies of a run per overdue session.
- Judge from committed blocks, which all nodes see: `session-omitted`. Chosen. Three blocks of a view
  are committed when it ends. Two would allow the alarm before the next nomination, but a client
  that is slow to follow a redirect could then raise it.

The alarm's own gain, at n = 100 for 120 s (the control's p99.9 is 6.0 s):

| Advisor | p99.9 before | After | Verdict before, after | Advised mode before, after |
|---|---|---|---|---|
| `faulty-leaders` | 12.5 s | 6.7 s | harmed, unharmed | 73%, 34% |
| `adaptive-adversary` | 15.7 s | 6.0 s | harmed, unharmed | 72%, 54% |
| `good` | 4.4 s | 6.0 s | unharmed, unharmed | 93%, 59% |

**The cost** is in the last row: `good` loses its streak each time that it tries an unknown leader
that censors. There was no false alarm on `wan`, with 2% loss, or with f silent nodes. A leader that
includes a little of each session, or nothing at all, avoids this alarm.

## The rules at bfa1273

`session-omitted` fires if three non-empty blocks of an advised leader lack a session that last had 16 or more commands in a block. A busy
client that stops also causes it, once. A dead baseline leader raises no alarm, and does not reset the streak.
