# `gact.Client` kept a finalizing interpreter from exiting

**Found by** a model's independent test of the clients. Calls and the constructor were found by reading the code for the same mistake.

**Symptom.** On Python 3.13, a program hung after its last statement if it closed a client in `__del__` or in a suspended generator, and
kept its session lock. Python 3.14 printed `PythonFinalizationError`. A put, a get or a new client in such a place hung on 3.11 too.

**Cause.** Each waits for the client's daemon thread, and a finalizing interpreter runs no other thread.

**Fix.** In that state `close` returns at once, and the others raise `RunError`. The check precedes the lock, which a stopped thread
may hold, and uses no module global, which may be `None` by then.

**Test.** `test_client_does_not_block_interpreter_finalization`.

**Cost** (reasoned). One flag is read per call. The operating system releases the sockets and the session lock at exit.
