# A session stayed locked after its process had died

**Found by** a model's independent test of the clients.

**Symptom.** A program opened a client, forked a worker and was killed. New clients found the session in use until the worker ended.

**Cause.** A `flock` lasts until every copy of its descriptor is closed, and only `close()` unlocked explicitly.

**Fix.** A fork handler closes the session's lock file in the child (`transport/lock_files.py`).

**Rejected.** POSIX record locks, which no child inherits: they do not exclude two clients of one process, and closing any descriptor of
the file, as a copy of the directory does, releases them.

**Limit.** A C library that forks without `exec` runs no Python handler.

**Test.** `test_killed_process_releases_the_session_while_a_forked_child_runs`. **Cost.** None.
