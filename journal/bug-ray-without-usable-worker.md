# A Ray cluster without a usable worker waited forever

Suspected by a model's review, and reproduced by the model that fixed it.

- **Symptom.** With only a head without CPUs, a campaign printed `0 running` without a cause or an end. A worker that lacked `read_paths` caused no wait, but made experiments `invalid` although another worker had the files.
- **Cause.** Hosts may join at any time, so the wait had no timeout. Bad input was assumed to fail on every host.
- **Fix.** If no responsive host has a job, the command gives the number of hosts after 20 s, and exits with 3 after 15 minutes. Bad input is retried while an untried worker exists, within `retry_count`.
- **Test.** `test_wait_for_a_usable_worker_times_out`, `test_bad_input_is_retried_only_on_other_hosts`
- **Cost.** Reasoned: a campaign whose workers are all absent for 15 minutes must be resumed. Input that is bad everywhere fails up to three times.
