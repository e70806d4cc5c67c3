# Mutation testing of the guard

## Problem

Deleted safety checks had gone unnoticed by the tests of the consensus code, so the guard's tests needed the same
examination.

## Method

mutmut 3.10 ran on a copy of `src` and `tests`, with only the fast tests: `tests/guard` without the cluster runs, the
CrossHair contracts and the three tests that `-k` excludes below. A run takes about two minutes on five cores.

```toml
[tool.pytest.ini_options]
pythonpath = [".", "src"]
addopts = "--import-mode=importlib -p no:xdist"

[tool.mutmut]
source_paths = ["src"]
only_mutate = ["src/gact/guard/*"]
pytest_add_cli_args_test_selection = ["tests/guard", "-k", "not diagram and not million and not any_line"]
```

The copy had no `@cache` on `build_policy`, so that no forked worker inherits an unmutated policy. That exposed one test
that passed only after another had filled the cache. The first complete run was useless: a parameter id with brackets made
pytest refuse the selection, and 1,847 mutants were reported as suspicious. mutmut does not change module-level constants
or the defaults of fields.

## Results

| Tests | Mutants | Killed | Survived or not covered |
|---|---|---|---|
| Before | 2,300 | 1,965 | 335 |
| With the boundary tests | 2,300 | 2,243 | 57 |

No survivor revealed a fault in the guard. The window's tests were closed loops, which converge under many wrong
constants, so its single steps are now tested with exact values. No fast test had covered restored debts, the
`congestion-window` limit, the values that level `off` refuses, the age of a hint for a skipped round, or the timeout hold
across rounds without a commit.

## The remaining survivors

None can change a decision.

| Count | Mutation | Why the result is the same |
|---|---|---|
| 21 | `zip` without `strict` | Both sequences are built with the same length. |
| 7 | Other names for the events `success` and `miss` in `advance_mode` | Neither has a transition. |
| 4 | `None` for `[]`, `0` or `False` in `apply_hint` and `advance_control` | Only their truth is read. |
| 6 | `/` for `//` in `compute_allowance`, `_round_up_ms`, `build_window_limits` and `advance_window` | The non-negative result is then truncated, or compared with integer steps. |
| 6 | 1 for 0 as a floor in `compute_bounds`, `compute_allowance`, `have_debts_changed` and `_find_small_block_duration_ms` | A larger minimum or a coarser step follows. |
| 2 | A wider first condition in `have_debts_changed` | It only saves the exact comparison. |
| 2 | `has_hints` is always false | With hints and no rejection, one was accepted, so the recent hint is not needed. |
| 3 | `>=` for `>` or `<=` for `<` in `apply_hint`, `list_charges` and `is_late` | Another condition excludes equality. |
| 1 | `slow_round_ms > 1` | The value is a multiple of 50. |
| 1 | `rpartition` for `partition` | An operand has one dot. |
| 1 | `round + 2` for `round - 2` | They are equal modulo 4. |
| 1 | No floor of 0 in `decrease_window` | `implied_step` is not negative. |
| 1 | A loss of 1 µs for a baseline leader | Only an advised leader's loss is charged. |
| 1 | -2 for "no accepted hint" | Callers test for a non-negative index. |

## After the measured waits and the guard's own step

`benchmarks/mutation_tests.py guard` had stopped at a test that reads the docs, and lacked the window's single steps. It left 94 of
2,865 mutants. They showed untested traced balances, the decay of a group's mean wait, the carried minimum, the byte order of the
signers and the order of the session bits; none was a fault. A second complete run left 73 of 2,984. After more tests, those
survivors and all mutants of the two modules that had changed ran again: 69 of 3,034 survive, 2 of them among the 249 of `baseline.py`.

| Count | Mutation | Effect |
|---|---|---|
| 19 | `zip` without `strict` | None |
| 7 | Other names for the events `success` and `miss` | None |
| 33 | Of the kinds in the table above: a floor, an excluded equality, `/` before a truncation, a shortcut | None |
| 6 | One unit of the fixed-point arithmetic of the waits, or one command in an empty block | Far below a round's margin |
| 4 | When a mean round time counts; a group with exactly one wait and no command | Not equivalent. The `budget` check has its own model of these. |

## After the table of hint fields and the plug-ins' interfaces

At ad0ef93, with `tests/plugins/test_calls.py` added to the selection, 105 of 3,280 mutants survived, in 0.57 core-hours. None showed a
fault. These were not equivalent, and now have tests. Seven of them were applied by hand and failed; the whole run was not repeated.

| Mutation | Test |
|---|---|
| The envelope's maximum as a bound, if the built-in rules are off | `test_rules.py` |
| Other limits of the backlog that a rule sees; no facts for `advance_state`; one audit of the variables per run | `test_calls.py` |
| No nominee or no timeout in the baseline's default | `test_policy.py` |
| A plug-in gets the longest round as a local integer | Simulated runs in `test_plugins.py`, which mutmut does not run |

The others are of the kinds in the tables above (28 are `zip` without `strict`), change a message or an argument that is not read, or are
killed only by slower tests, such as a hint field without a limit.
