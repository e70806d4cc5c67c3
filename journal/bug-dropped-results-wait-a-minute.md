# Large gets waited for minutes on idle links

**Found by** a model's independent check of clients' records.

**Symptom.** 32 clients got 8 MB each from four nodes on declared 30 Mbit/s links. The gets ended in waves 66 s apart, the last after 156 to 222 s.

**Cause.** A node announced a result, and its full egress queue dropped it. The client took the expiry for a slow link, and waited 66 s for each later copy.

**Fix.** The library's connection shows whether a frame has begun. If none has, a download expires after the longest queueing time, 10 s, plus its
timeout at the declared rate. The same script's slowest get now takes 35 s (one run).

**Test.** `test_dropped_results_are_not_taken_for_a_slow_link`. **Cost.** A link that delivers no byte for over 12 s causes a second copy.
