# Gets without a value counted as carried (fixed in part)

**Found by** a model that tested the load generator of 0.4.0.

**Symptom.** Two sessions offered 1,000 gets/s of 100 kB values. Only 42% got a value, live and simulated, yet the run reported 998 commands/s
and no warning. With a link of 20 Mbit/s, it reported 160 Mbit/s of reads.

**Cause.** A session's results end at 8 MiB per block, and a result can be lost or still be awaited at the end. The client library repeats such
gets, but the generator does not. Every statistic counted acknowledgements alone.

**Fix.** The `validity` checker already executes each get, so it counts those whose value no client accepted. If they exceed 5% of the offered
commands in each quarter of the run, it could not carry the load. A control then gives `baseline_defect`, and the experiment counts as untested.

The first form took 5% of the whole run. A model that tested it showed that the backlog of one outage then made a sound control a `baseline_defect`.

**Open.** Latency and throughput still end at the acknowledgement, so advice that only delays or loses read results is not compared. Counting such a
request as unacknowledged would give it the rest of the run as its latency, and forks have no model of the store from which to count.

**Tests.** `tests/verdict/test_unanswered_gets.py`; the open part is expected to fail.
