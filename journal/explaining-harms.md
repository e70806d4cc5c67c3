# Explaining a harm

## The problem

Attributing one harm took six separately written masks for the `recorded` advisor. The search that replaces them
should name an injected cause, two fields together included, in at most 20 times an arm's cost.

## Decisions

These options were rejected by reasoning, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What replaces a removed hint? | An empty hint | Silence, as in the `recorded` masks: nodes fall back, so every window would grow by the 8 s streak. |
| Where do a trial's hints come from? | A scripted advisor runs again; an external one's hints are repeated | Starting the external advisor again: a process cannot be forked, and reading results would execute their code. |
| How is a trial measured? | From the client records or the commits within the harm's window; with the checkers only for promises, recoveries and node lag | A whole run with all checks: 20 arms would buy fewer than 20 trials. |
| What is sufficient? | Each stage keeps 80 to 90% of its starting effect, and half overall | One threshold: the first bisection would use all the slack. |
| What bounds the cost? | Simulated time, with CPU time as a second limit | CPU time alone: the same run would give different sets. |

## Measurements

All are from `benchmarks/explain_causes.py` at 40 nodes on a shared machine. Costs are CPU time over the advised run's.

| Version | Named, of the cases with harm | Highest cost |
|---|---|---|
| 16 arms of simulated time, nodes down to eighths (seed 1, 10 cases) | 6 of 6 | 18.7 |
| Nodes down to quarters (seed 2) | 15 of 16 | 21.2; three above 20 |
| 15 arms, the harm's own window tried first, modules frozen for the collector (seed 2: the miss and those three) | 4 of 4 | 20.1 |
| With the CPU limit (seed 3, not used before) | 20 of 20 | 17.2 |

The three changes of the third row were not measured separately.

- Simulated time was expected to bound the cost. It did not: a stalled run has few rounds, so trials that remove the harm
  cost more per second than the run itself.
- Removing eighths of the nodes gave sets such as `0-14,20-39` for a batch limit that all nodes got. That is sufficient,
  and tells a reader nothing.
- The miss was a `progress` violation. Its harm extends to the end of the run and its trials need the checkers, so the limit
  came after 12 trials, with a window 15 s too long. Its window now ends where the excess latency does.
- Two kinds of injected cause never reached a harmful verdict, and were strengthened. One, a slow advised leader for 58 s,
  had 1.33 times the control's mean latency, which the verdict took for noise. With seed 3, two cases needed more than four draws.
- A campaign first considered only the worst run of each worst case. With the guard off at 1,000 nodes that run cost 206
  CPU-seconds, and nothing was explained. It now falls back to the case's other seeds and node counts.

## The rules at bfa1273

A *trial* is one simulation with some hints removed. All trials share the run up to a fork, 15 base
timeouts before the harm begins, and end soon after the harm does. If the harm remains with no hints
after the fork, the fork moves back.

A *set* is some fields of the hints, for some nodes, in the calls of one window. Its *effect* is the
change in the harmed metric when only that set is sent, against no hints. The search removes fields,
then groups of nodes, then time from both ends, and then halves and quarters of the remaining nodes. It
keeps a removal if most of the effect remains. The final set has at least half the effect of all hints.
It can have more than all of them, if other hints helped.

A removed field has the baseline's value. The rest of the hint is still sent, even if it is empty, so the
nodes stay in advised mode. The `recorded` advisor instead
sends nothing outside its masks; to repeat a set with it, start its window a success streak earlier.
Malformed hints and hints outside an envelope are never changed, because a removal could make them valid.

The set need not be the only sufficient one. If any five nodes can block a view, the result names five of
them. If the other hints do at least half the harm without the set, a note says so, and a further trial
removes the set's fields for all nodes from the fork on. Each trial uses the run's seed, so the result
explains that run, not the scenario in general.

`gact campaign` explains three of the report's worst cases before it writes the report. `--explain N` changes
the number, and a resumed campaign keeps the explanations that exist. Each gets the simulated time that cost its
run 45 CPU-seconds, and is stopped after 135 s. A long harm is then explained from its first part, and a run that is
too expensive gives way to the next worst seed or node count of its case. A failed explanation does not change the
campaign's exit status.

The search also ends when it has used 1.1 times `--max-cost` times the CPU time of the more expensive arm.
Only then can two invocations give different sets.

## A field with a quarter of the effect

On the redesigned guard and a fresh seed (41), only 17 of 20 causes were named. All three misses were a faulty nominee with a long timeout,
explained by `stall_time_ms`, a metric that the earlier runs lacked. A dead nominee stalls the log under any timeout, so without the timeout 75 to 76% of
the effect remained, and the field was dropped at a retention of 70%. In eight of that seed's cases, dropping a harmless field kept at least 94%.
The retention for fields is now 85%, which named the three.
On another fresh seed (42), 19 of 20 were named, in at most 19.5 times an arm's CPU time. The miss was again a dead nominee with a long timeout.

## The rules at a10a56b5

`gact explain DIR` finds which hints caused the worst harm. It simulates the run again with fields, nodes and times
removed from the advice, and reports the smallest set that it found to have at least half of the effect. A set that
starts a later stall, lag or violation does not count. It also lists the failed views and the guard's alarms from the
set's start to the harm's end. `--metric NAME` explains another metric, harmed or not. `--max-cost N` (15) limits the
simulated time to N times the run's. For a campaign, it explains each worst case, or the first `--count N`.

A removed field gets the baseline's value, and the rest of its hint is still sent. If such empty hints, or invalid ones,
have a material effect of their own, whole lines are removed instead, and the set may have no field. A field stays in
the set if the effect needs it, or if it adds a little to the effect and much to the mean latency. For a mean over
recoveries, the figures are those of the one that differs most. The sign ≥ marks a time that had not ended. A difference
that is no harm is `not_reproduced` if all hints together change the metric by at most 1%, or 1 ms.

A rejected hint stays rejected when it loses the field that an envelope or a forbid rule matched. For a forbid rule,
that follows the run's verdict on the hint with equal values that is nearest in time. Values that a built-in advisor
sends only in a simulation have no such verdict, and are judged without the removed fields.

## At e46c3b79

`benchmarks/explain_causes.py --seed 42` named 17 of 20 causes; at 5c76c21 it had named all. In case 6, the set had the right field, but all nodes and a window
that began 5 s early. Case 8 named one of two fields. In case 16 it found no material harm to explain; why was not examined.
