# Stored specifications and later validation

## Problem

Every check of an experiment file ran in `__post_init__`, which msgspec calls on each decode and each `replace`. A check added later
therefore judged the specifications in old results and clusters. One report named a rule that compared milliseconds with microseconds.

A generator that draws all 180 keys of 99cec7e showed a second case. Of 1,000 specifications that 99cec7e accepted, 66a7e1c refused 538:
482 for units, and 56 because an operator's rule had the name of a later built-in rule. The generator favors such rules, so
this is no estimate of how common they are.

`cluster up` had a related fault. It compared the constants in `cluster.json` with those that today's code derives, so each new derived
constant stopped the old clusters for which it was not the default.

## Options

| Option | Outcome |
|---|---|
| Rewrite the offending rules in the upgrade of format 1 | Fixes one case, changes the policy's digest, and leaves the next check to break stored data again. |
| Skip the checks while a stored document is decoded | The specification is later copied with `replace` and decoded in each child process, which would check it again. |
| Checks in `check_values`, called only by the loader | Chosen. A test fails if a table gets a `__post_init__`. |

A specification that Python code builds or changes without the loader is no longer checked. The shrinker relied on that, and now
validates its candidates itself. Bounds in `Meta` still apply to every decode, so they may only widen; the stored sample draws them.

`up` now compares the keys that may not change, and rewrites the three constants that follow `[network]`. The size of a request stays
as created, because stored blocks are validated against it.

## Results

All 2,000 generated specifications, 1,000 of each release with all 180 and 243 keys drawn, keep every value.
`benchmarks/stored_compatibility.py` also runs such specifications with each release, and opens the results with every command.
Of 294 cases on two seeds, the releases could store 259: results in sim and live, campaigns and standing clusters. All 259 open, also
after the change of the request, trace and verdict formats. The sweep found no further cause than the three above.
