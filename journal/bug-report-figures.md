# The report contradicted its data

**Found by** a model that read the reports of examples/worst-case.toml and examples/guard-study.toml in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Longest fail-over" was -34%, and +39% by results.csv. | The table also counted Byzantine windows and bursts, which have no fail-over. | The verdict, the effects, the table and the page all ask `Recovery.has_metric`. |
| One harm bar of 25 minutes covered five short stalls. | A total's window was only trimmed at its ends. | It is split into the periods with excess latency. |
| One finding had two p99 values. | The pooled test includes the replicate pairs, and the effect does not. | The line names the harmed statistics. Their values are in its tooltip, with the number of pairs. |
| The `gact trace` command named a crashed node. | It always named the last one. | It names a correct node that ran longest in its range. |
| "Mode by node" was half a group off, and called ten nodes one. | A row was centered on its first node, and named after it. | Rows have their edges and ranges, in the CSV too. |
| `compare` and the worst cases omitted ≥, and a hover rounded a lower bound up. | They formatted bare numbers. | They mark bounds, also between two directories, and a chart rounds a bound down. |
| `export` and `load_results` crashed in a directory whose name is not UTF-8. | Polars takes only UTF-8 paths and text. | It gets descriptors, and a run's `id` has escapes. |

**Tests.** tests/report/test_figures.py, `test_command_fails_on_a_harm_that_only_the_pooled_seeds_show` and
`test_directories_need_not_be_utf_8`.

**Cost.** None.
