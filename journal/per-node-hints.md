# A hint for each node

## The problem

A model that gave each of 1,000 nodes its own timeout cost 30 to 44 times the CPU of one hint for all (31 with
`benchmarks/per_node_hints.py` at 3562ee88). The hint was in the guard's state, the timeout in the replica's, and both in
the trace's entries. So no two nodes had equal states, each of their steps ran in Python, and the checkers had one case
per evaluation.

## The design

The host splits per-node advice into a template and words, and the words are local integers from the mailbox to the
timers. docs/internals/simulator.md describes it.

| Decision | Alternative | Why |
|---|---|---|
| A template names its per-node fields in a suffix after a newline | A reserved integer in the hint, as in the prototype | An advisor can send any integer, but no newline. `decode_hint` also removes the suffix's newline, for callers in the same process. |
| Nodes are grouped by shape: the fields that are present, and the number of peers | One template per answer, as in the prototype | Null entries, lists of unequal length and several hints per node then need no special case. |
| A word holds four ids from -4,096 to 28,671 | One word per peer; or members only, as in the prototype | Six peers take 6 trace records instead of 18. An adversarial -1 or `node_count` is still judged by the node, on the shared path. |
| The trace has each word as delivered, as judged and as put in force | Derive the last two from the first | A reader needs no state from earlier segments, and the checkers can see a guard that misreads its mailbox. A word is stored as its exclusive or with the previous one of its slot, so the copies are zeros. |
| Live nodes get templates too | The host expands them | One guard path runs in all runtimes, and a live run's checks are as cheap. |
| One checker function takes integers or arrays. On a violation, it runs again on single evaluations. | A second, columnar copy of each check | Each rule stays written once, and the message names a node and its own values. |
| The mode's counters, and the usage that the budgets read, are in registers | In the state | Nodes whose hints are rejected at different times would never have equal states again. The miss window takes one register per 60 evaluations. |
| With a plug-in's rule, nodes get ordinary hints | Pass it symbols | `SlewRule` keeps the timeout in its state, which raised `TypeError` in the prototype. Its checker must call it for each evaluation anyway. This costs 430 ms a round at 1,000 nodes, about 23 times the usual. |

Whether lines are merged depends only on their decoded values. The log of answers holds compact forms, so a rule that
read a line's length would have made a replay differ.

## Measurements

CPU time of 1,000 nodes with all checks, the advisor's process included, as a multiple of one hint for all. The runs last
240 s and alternate, on a machine with a load of 30 to 50 on 32 cores. One hint for all takes 19 ms a round.

| Per node, changing in each round | Before | Prototype | Median of 3 | Range |
|---|---|---|---|---|
| Timeouts as an array | | 1.4 to 1.8 | 1.16 | 1.14 to 1.28 |
| Timeouts as lines | 31 to 44 | 1.4 to 1.8 | 1.62 | 1.61 to 1.83 |
| With batch limits and six peers, as arrays | | 2.3 to 2.7, with four peers | 1.54 | 1.43 to 1.69 |
| The same as lines | | | 2.11 | 2.08 to 2.33 |
| As arrays, 25 rounds stale | | | 1.59 | 1.57 to 1.66 |
| 2% of the entries from a wide range: 4% of the hints rejected | | | 2.60 | 2.40 to 2.71 |
| 10% of them: 18% rejected, and nodes in both modes | | | 3.65 | 3.43 to 3.75 |

Under faults, in one run of 400 s each:

| Scenario | One hint for all | All three fields | With 2% from a wide range |
|---|---|---|---|
| `byzantine-leaders` | 17 s | 1.59 | 2.50 |
| `leader-failures` | 21 s | 1.46 | 2.41 |
| `withheld-data` | 81 s | 1.07 | 1.55 |

One hint for all pays little for this. With the `good` preset for 200 s, four alternating runs took 7.0 to 8.5 s before
and 6.7 to 7.5 s after the parameters moved to registers, and 7.3 to 8.7 s before and 7.6 to 8.5 s after the rest.

Moving the usage to registers, and reordering two rules' conditions, was the only gain that was measured by itself. With
values on both sides of the baseline's and sometimes equal to them, 300 nodes took 53 evaluations a round in Python
before it, and fewer than 20 after it.

In each of the night's ten scenarios, at 64 nodes for 400 s, with late and partly invalid advice, arrays gave each node
the same decisions and commits as ordinary hints.

### Again at 1b630d66

With the seeds 9105 and 9106, a load of about 70, and the same method:

| Per node | Target | Median of 3 | Range |
|---|---|---|---|
| Timeouts as an array | 1.5 | 1.14 | 1.06 to 1.16 |
| Timeouts as lines | 2 | 1.54 | 1.42 to 1.76 |
| With batch limits and six peers, as arrays | 2.5 | 1.30 | 1.25 to 1.41 |
| The same as lines | 2.5 | 2.07 | 2.03 to 2.50 |
| 4% of the hints rejected | | 2.11 | 1.96 to 2.45 |
| 18% rejected | | 3.31 | 3.29 to 3.76 |

## What remains

With 18% rejected, Python runs 43 evaluations a round, and the trace has 34 distinct outcomes a round: the combinations
of broken rules, modes, the modes' reasons and held values. The guess that held templates multiply the states was wrong:
without them, 36 evaluations would remain. An evaluation takes 580 µs, and none of its parts takes a fifth of that. A
large gain therefore needs the broken rules as a word too, which would change each reader of a verdict.

## The rules at a10a56b5

A timeout, a batch limit and six peers that change in each round take 30 bytes per node and round, in the trace and the
log of answers together.

A node gets an ordinary hint instead if its list has more than 32 peers or an id outside -4,096 to 28,671, or if the
guard has a plug-in's rule. Its evaluation then runs in Python, which makes a run of 1,000 such nodes 20 to 30 times as
slow.

The advisor's host splits a hint with arrays, or 16 and more hints for one node each, into a *template* that the nodes
share and each node's *words* (`core/hint_words.py`). A live node gets the same two parts. The guard takes the words as
local integers, so one recorded evaluation serves all nodes whose values pass the same comparisons. The checkers compare
arrays of words, and `gact trace` shows each node's ordinary hint.

## The rules at 87b7b85d

The advisor's host splits per-node hints into a *template* that the nodes share and each node's *words*
(`core/hint_words.py`). The guard takes the words as local integers, so one recorded evaluation serves many nodes.
