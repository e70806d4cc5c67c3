# A signal handler that used `gact.Client` could deadlock

**Found by** a model's independent test of the clients. The other windows were found by reading the code for the same mistake.

**Symptom.** A shutdown handler called `close` just as the main thread started a put. The process hung and kept its session lock.

**Cause.** The interrupted call held a lock that `close` needs. A handler's own call, and a `close` within a `close`, hung in the same way.
The interrupted call could also hold the lock of its `concurrent.futures.Future`, which the loop's thread needs before it can end.

**Fix.** The lock is reentrant, and a call checks after its scheduling whether a handler has closed the client. Its result travels through
a `SimpleQueue`, which is reentrant too. Each `close` requests the stop itself.

**Rejected.** A reentrant lock alone: the call would await a closed loop, and the future's lock would remain.

**Test.** `tests/client/test_signal_handlers.py` runs the handler at each line of a call and of `close`.

**Cost** (reasoned). None: a call schedules one callback, as before.
