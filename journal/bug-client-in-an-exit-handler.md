# `gact.Client` hung or was already closed in an `atexit` handler

**Found by** a model's independent test of the clients.

**Symptom.** In the handler, a new client's `close` never returned, and an open client raised "the client is closed".

**Cause.** The stop request was a `weakref.finalize`. Its exit hook calls all finalizers and disables later ones.

**Fix.** The finalizer does not run at exit. `close` detaches it and requests the stop directly.

**Test.** `tests/client/test_exit_handler.py`.

**Cost** (reasoned). The operating system releases an unclosed client's sockets and session lock at exit.
