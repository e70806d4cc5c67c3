# A killed runner left its advisors' copies on Ray's hosts

Found by a model's independent test of operations.

- **Symptom.** Each kill left a `gact-jobs-*` directory with the models' weights on every host.
- **Cause.** Only `close` deleted it, and Ray kills the agent of a lost runner.
- **Fix.** An agent locks its directory, and deletes those whose lock is free when it starts.
- **Test.** `test_agent_deletes_only_the_directories_of_killed_agents`.
- **Cost.** One listing of the temporary directory for each agent; not timed.
