# The report suggested tracing a run without the harm

**Found by** a model's reading of the report code.

**Symptom.** For a harm that only a replicate pair met, the page's `gact trace` command had that harm's time, but the
first pair's directory.

**Cause.** The template used the experiment's path for every command.

**Fix.** The command names the advised run of the harm's pair, and selects its node by that run's faults. A failed promise
stores its pair only in its description, so the index is read from there.

**Test.** `test_trace_command_selects_the_replicate_pair_of_the_harm`.

**Cost.** None: one manifest is read, as before.
