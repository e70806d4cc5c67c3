# Whole bursts went unanswered despite load shedding

**Found by** a model's independent test of the fix in `bug-window-stays-small.md`.

**Symptom.** A client with a timeout of 3 s put 1,500 values every 4 s on 2 Mbit/s. Of 20 periods, 6 or 7 had no answer.

**Cause.** Each pause reset the window, so the next burst was signed whole, and signed calls cannot be shed. The window also doubled
until requests were late, and then fell to its minimum, so answers stopped for seconds under a constant overload too.

**Fix.** `client/load_shedding.py`. A request that is late although acknowledgements kept arriving shows an overload. Until 60 s after
the last such request or shed call, the window is not reset, and grows only to what commits in 1.5 times the base latency.
The script got 3,676 answers instead of 1,912, with three empty periods (one run each).

| Answers in virtual time | 12 bursts of 1,500 | 500 per second for 30 s |
|---|---|---|
| Before | 2,037 | 1,762 |
| No reset; growth while a doubled queueing delay meets the deadline | 3,550 | 1,890 |
| No reset; growth up to twice the base latency | 4,544 | 2,050 |
| No reset; growth up to 1.5 times the base latency (chosen) | 5,048 | 3,170 |

**Tests.** `tests/client/test_load_shedding.py`.

**Cost.** For 60 s after an overload, a burst starts with the small window even if the cluster has become faster. The first burst
of an overload is still signed whole, because the commit rate is not yet known, so calls time out until its 1 MiB has committed.
