# One table of hint fields

**Problem.** A fifth field that was added by hand was applied with no envelope and no trace column, and every promise passed. Each
list of the four fields was written out where it was needed: 19 source files named all four.

## What is derived

`core/hint_fields.py` has a row per field. It is data alone, so the checkers import it and keep their own parser and comparisons.

| Option for the structs | Result |
|---|---|
| A mapping of values in `Hint`, `Parameters` and the trace | Not built. It changes the released trace format and every reader of `parameters.timeout_ms`. |
| Each struct built wholly by `defstruct` | Only `Hint`. mypy sees no attribute of such a class, and the order of the others' fields is released: the trace's entries are arrays, and `policy_digest` hashes `GuardSpec` in field order. |
| A decorator that appends what a class lacks | Chosen. The four fields keep their positions and types, and an old trace decodes with a new field's baseline. |

The guard passes a field without a limit of its own to `Parameters` as advised. A new field has no cost budget, because only a model
of its effect can say what it has cost. The advisor's observation, the default Gymnasium action and `gact explore` keep their own lists.

## Results

| Source files that name | Before | After |
|---|---|---|
| All four fields | 19 | 7 |
| `leader_order` | 21 | 9 |
| `leader_order` or `batch_limit`, as a word | 43 | 34 |
| Any of the four, as a word | 74 | 67 |

Those that remain give a field its meaning: the protocol, its limits, bounds and budgets, the presets and the charts. A new field
needs none of them. `tests/hint_fields` adds two rows, and eight defects of the guard each fail `envelope` or `trace`.

The pinned digests are unchanged. In `steady` with 450 nodes, two versions in turns on one core at a load average of 60:

| CPU ms per round | Before | After |
|---|---|---|
| `evaluate_advice`, sampled over 1,500 rounds | 0.78 | 0.76 |
| That arm and its checks | 10.64 | 10.54 |
| The same, 500 rounds | 9.49 | 10.11 |
| `withheld-data`, 500 rounds | 13.30 | 13.40 |

These differences are noise. The guard is no faster either: its largest function takes 0.05 ms, and 0.14 ms is the simulator's recording.

## The rules at a10a56b5

An entry in `HINT_FIELDS` adds a field to hints, `Parameters`, the guard's rules, scripted phases, the trace, the
checks, `explain` and `search`. It has no effect until consensus reads it, and gets no cost budget, observation field,
default training action or values in `gact explore`.
