# Commands failed in unusual surroundings

Found by a model's review, as a lead.

**Symptom.** `report` exited with 3 on read-only results, and `explain` of a read-only campaign found no explanation. A
closed standard error crashed a command. A newline in a name added a line to the output. `worker_count=-1` raised no
GactError. A Ray agent whose transfer of an advisor had failed once failed all its later jobs.

**Cause.** Each case was unhandled. The agent cached the failed task.

**Fix.** The page goes into a temporary directory, and workers return the explanations. Closed descriptors are opened on
the null device. Single lines escape newlines. The count is validated. A failed transfer is removed from the cache.

**Test.** `tests/cli/test_main.py`, `tests/campaign/test_ray_task.py`, `tests/campaign/test_resumption.py`

**Cost.** None.
