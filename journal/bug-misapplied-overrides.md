# Overrides and keys had another effect than written

**Found by** a model's independent test of the inputs.

| Symptom | Cause | Fix |
|---|---|---|
| The last of three `--set` options lost. | They were collected by spelling, and flattened later. | `flatten_overrides` orders the leaves by path. |
| The option `"0.5"` became a nested table. | Every key was split at dots. | Keys below `advisor.options` are data, and `parse_key` reads quotes. |
| `leader_order = { pool = ... }` was refused. | The key's array form was always chosen. | The next part of the key decides. |
| A sweep column named a value that did not run. | It was looked up by the override's spelling. | It is read from the final table. |
| `round_trip_one_way` had no effect. | It acts only while a file is read. | Such keys need a path. Embedded data has a digest of them. |
| Reordered `wan` regions got other regions' times. | `regions` only names the rows. | It is refused; reordering would reinterpret stored results. |
| A key of 30,000 parts took 3.7 GB. | `tomllib` is quadratic in it. | It is refused before parsing. |
| A stored experiment exceeded 16 MiB. | Embedded data counted. | It has its own limit. |

An empty `experiment.toml` is valid, so it is now written durably.

**Test.** The end of `tests/spec/test_loading.py`, `test_parameters_name_the_values_that_run`.
**Cost.** Embedded data has version 2; version 1 is still read.
