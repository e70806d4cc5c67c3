# A call in `__del__` could deadlock `gact.Client`

**Found by** a model's independent test of the fix in `bug-client-closed-in-signal-handler.md`. 0.2.0 has the bug too.

**Symptom.** An object in a reference cycle called `put` in `__del__`. That call and all others never returned.

**Cause.** The garbage collector ran in the client's thread, which then waited for its own event loop.

**Fix.** A call in that thread raises `RunError`, and `close` only requests the stop.

**Test.** `tests/client/test_own_thread.py`.

**Cost.** Such a call has no effect: it cannot block the only thread that could answer it.
