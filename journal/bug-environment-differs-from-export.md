# The training environment, the export and the tables disagreed

**Found by** a model's independent tests of the clients and of the verdict. The last two rows were leads from reading.

| Symptom | Cause | Fix |
|---|---|---|
| After an outage, the environment's latency and reward were far worse than the run's. | A request behind a full window expired only when the window opened, and waited until then. | The meter ends an unsent request's wait one timeout after its last command, as `Latencies` does. |
| With a slow advisor, a step had another reward than its exported row. | `time_us` was from when the call became due, and `clients` from when it began. | Both runtimes read `clients` when the call becomes due. |
| Every step's counts differed by up to one request per session. | The export counted a request at its middle command, the meter when it was due. | The export counts it when it is due. |
| `applied_fraction` stayed above 0 without hints. | It counted the last verdict of each stopped node. | It counts the running `live_nodes`. |
| A dead advisor's 10 calls were exported as 55. | The simulator's logs continue with empty answers, which the `recorded` advisor needs. | The export stops at `call_count`, which also corrects stored runs. |
| `harms.parquet` and the column `harms` had unconfirmed differences. | They copied the verdict's list. | They have the confirmed harms. |
| The hints 3000, 4000, 3000 were exported as 3000, 4000. | `hints` kept the first of equal lines. | It merges only consecutive ones. |
| Live, `response_*_ms` included the modelled latency, and `latency_*_ms` the wait for the previous answer. In the simulator, neither does. | The host did not read during the latency, and counted from the observation. | It reads and holds one answer, and counts from the call's start. |

Ending the wait at the request's due time plus the timeout was rejected: the total would then exceed the verdict's, or
fall when the request expires.

**Tests.** `test_each_step_equals_its_exported_row` and `test_verdict_fractions_omit_stopped_nodes` in tests/gym/,
the last test of tests/campaign/test_export.py, tests/report/test_harms_table.py, and
`test_response_time_excludes_the_modelled_latency` in tests/advisors/hosting/test_host.py.

**Cost.** A call that waited has an older `clients`, like the rest of its observation. The export reads the clients'
record twice.
