# Valid inputs failed, and the tests could hide failures

**Found by** a model's independent test of the inputs, and by a model's reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| An advisor's run crashed in a Latin-1 output directory. | `advisor.directory` is stored as JSON, which has no such bytes. | They are stored as private-use characters. |
| `gact report` crashed there. | Polars interprets a path itself. | It gets the bytes. |
| Two scenarios of `examples/night/` did not run alone. | They had a program and no `advisor.kind`. | They name the kind. |
| A new file beside the advisor changed a campaign's replay sample. | The sample was ordered by a digest that covers the files. | Its digest omits them. |
| A failure that mentioned the sandbox became a skip. | A hook asked the product's own probe, even while a test had patched it. | The hook is deleted. |

**Test.** `test_directories_need_not_be_utf_8`, `test_each_scenario_of_the_night_loads_alone`,
`test_file_beside_the_advisor_does_not_change_the_replay_sample`.
**Cost.** The tests fail on a host without a sandbox, with the remedy in the message.
