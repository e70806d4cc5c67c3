# A node lag that ended in neither arm was a harm

- **Found by** a model's independent test of the search.
- **Symptom.** A node received nothing from 57 s on in both arms. The advised run drained 5 s longer, and the verdict was
  `liveness: harmed` for a lag of 9,393 ms against 4,192 ms.
- **Cause.** The control's lag was a lower bound, and was compared as an exact value.
- **Fix.** A pair is censored if the control's lag never ended, and the same node's lag under advice becomes material only
  after the control's end. A harm must also hold without those pairs, or it is `undecided`. Pooling confirms no harm from a
  control's open lag. Another node's lag, or one that starts materially earlier, is still a harm. No format changed.
- **Test.** `test_lag_that_outlasts_the_control_is_no_harm` in `tests/verdict/test_incomplete_samples.py`.
- **Cost** (reasoned). Such an experiment runs all its pairs and is `inconclusive`. No verdict becomes `unharmed`.
- **Limit.** A summary marks only a run's longest lag as open. If that is another node's, or ended, the pair is not censored.
