# Fewer acknowledgements in an overload of large commands: not reproduced

**Raised by** a model's independent test of [the scheduler's fix](bug-scheduler-starves-sessions.md). With 4 nodes, 128 sessions and 300
commands/s of 300 kB for 12 s, four runs acknowledged 17 to 31% fewer commands than at 891bfaf, before the scheduler.

**Measurement.** Acknowledged commands of 3,563, with all processes on one core of a shared machine. The versions of a row alternated.

| Earlier version | Its runs | With [the retry limit](bug-stale-retries-on-a-saturated-host.md) |
|---|---|---|
| 891bfaf | 265, 412, 395 | 492, 427, 307 |
| 0.2.0 | 239, 256, 190, 45 | 436, 408, 362, 382 |

Three earlier runs with the scheduler and without that fix acknowledged 265, 259 and 92, so its cause may have been the same. That was not
bisected. No deficit remains that these noisy runs can show, so there is no separate test.
