# A fork's copy of a Python advisor killed or changed the original

**Found by** a model that tested advisors.

**How it showed.**

- A model that created a `TemporaryDirectory` or a process pool in a call died or hung after the first fork.
- A learner that rewrote over half of `max_memory_bytes` ended `gact run` with status 3.
- A model that noted a failed view in `$TMPDIR` reacted at 16 s to a fault at 20 s, because a fork had written the note.

**Cause.** The copy, a *branch*, shares the sandbox. The worker said only in its ready line whether it could branch. A later branch refused
through `sys.exit`, and so ran the original's exit handlers, as did any exception. The supervisor summed both copies' memory. Nothing removed
a branch's files or processes, and nothing looked for shared mappings.

**Fix.**

- The host asks the worker before each fork. One that has threads, processes, files or a writable shared mapping by then is continued by a new
  process that repeats its calls. So a branch never refuses, and it always leaves through `os._exit`.
- The host tells the supervisor when a branch begins and ends. The processes that start in between have limits of their own, and exceeding
  one ends only them. At the end the supervisor kills them and empties the scratch directory, which had no file of the advisor before.
- A failed branch reports its exit status or its limit, as a whole advisor does.

A scratch directory per branch was rejected: the advisor may have stored the path, and the sandbox allows no mount. Doubling the memory limit
was rejected, because a branch that leaks would still end its original.

**Tests.** `tests/advisors/hosting/test_branches.py`, from `test_advisor_cannot_branch_after_a_call_that_creates_shared_state` on.

**Cost.** A fork has three more round trips to the sandbox. An advisor may use twice its limit while a fork runs.

**What failed.** At first the supervisor only sent SIGKILL. Now and then the original never resumed: a killed reader that finds data when it
wakes still completes its read, and so took the line that ends the branch. The supervisor now waits until the processes have exited.
