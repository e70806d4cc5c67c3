# A lost Ray head ended a command with exit status 1

Found by a model's independent test of the campaigns.

**Symptom.** The runner ended after 60 s, with the status of a failed promise, no message and no tables. An unreachable
`--ray` took 14 minutes to fail.

**Cause.** Ray's core worker calls `_Exit(1)` when its head stays unreachable. `ray.init` makes 20 attempts of 40 s.

**Fix.** `HeadMonitor` probes the head, and after 45 s of silence the supervisor and the live timeline raise RunError.
Clean-up then skips Ray's calls, and a command that is blocked in one exits with 3 after 30 s more. Ray's own timeout is
raised to 600 s, and one attempt is made to connect.

**Test.** `tests/runtime/test_ray_connection.py`

**Cost.** A head that is frozen for 45 to 60 s now ends the command too.

**Failed attempt.** If the runner's own Ray processes are frozen too, a Python program gets its error, but Ray's exit
handler then waits for them. Unregistering that handler made the interpreter end with SIGSEGV. The `gact`
command skips the exit handlers.

**Second fix.** That SIGSEGV comes after the interpreter has finished, in the C library's exit handlers. After a loss, Ray's handler is
unregistered, and `on_exit(_exit)` skips those handlers while it keeps the program's status. The test is
`test_program_exits_with_its_own_status_although_ray_is_frozen`.

A model's independent test of that fix found that a program still hung if it exited within 45 s of the freeze. The head is now probed once
more at the exit (`test_program_exits_although_ray_froze_just_before`). This was tested only on Python 3.11.
