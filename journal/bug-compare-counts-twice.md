# `compare --by` counted an experiment twice

Suspected by a model's review, and reproduced by the model that fixed it.

- **Symptom.** A campaign with 2 pairs had 3 if one of its experiments, or a copy of it, was given too.
- **Cause.** Only equal directory arguments were merged.
- **Fix.** Experiments are merged by the digest of their advised run, which differs between repetitions. Results without that digest are merged by path.
- **Test.** `test_experiment_counts_once_but_its_repetition_counts_too`
- **Cost.** Reasoned: none.
