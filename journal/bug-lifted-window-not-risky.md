# Advice that only lifted the congestion window counted as no advice

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** Under `envelope-only`, an advised batch limit of 50,000 was `unharmed` without pairs, although it quadruples the mean latency
in runs that meet a crash on 10 Mbit/s links.

**Cause.** That value is the baseline's, and an effect was defined without `window_bytes`.

**Fix.** A lifted window is an effect of `batch_limit`.

**Test.** `test_advice_that_only_lifts_the_congestion_window_is_risky`

**Cost.** Such advice, including the `neutral` preset under a weakened guard, gets all pairs if there is a disturbance.
