# `--ray` dropped an advisor's variables

Found by a model's independent test of Ray.

**Symptom.** An advisor that read its batch limit from a listed variable was `harmed` on one machine, and `unharmed` with `--ray`.

**Cause.** A job read `advisor.environment` from the environment of `ray start`.

**Fix.** Each run's job carries the runner's values. A variable that only a host has still applies, so a credential can stay off the network.

**Rejected.** Sending the whole environment for `sandbox = false` would send unlisted secrets over unencrypted connections, and replace
the hosts' own settings. Such an advisor still inherits its unlisted variables from its host, like its files.

**Test.** `tests/campaign/test_ray_environment.py`

**Cost.** Listed values cross Ray's network, and replace those of the hosts.
