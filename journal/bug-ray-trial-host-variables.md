# The trial of an advisor lacked the variables of Ray's hosts

Found by a model's independent test of operations.

- **Symptom.** An advisor whose `setup` read a variable that only the hosts had failed every experiment.
- **Cause.** The trial runs on the runner, and its failure abandoned all runs of the advisor.
- **Fix.** It no longer abandons a run that would get a listed variable from its host.
- **Test.** The model of `tests/campaign/test_ray_environment.py` reads such a variable in `setup`.
- **Cost.** If such an advisor is broken, each run fails by itself, and `--dry-run` does not predict that. If it cannot start on the runner, the scheduler does not count its memory. A trial on a host would need a new kind of job.
