# A client could not be created after the main thread had returned

**Found by** a model's independent test of the clients.

**Cause.** The client loads its kernels in a thread pool. Once the main thread has returned, Python neither imports that
class nor lets it accept work.

**Fix.** In that state the kernels load one after another.

**Test.** `test_client_works_after_the_main_thread_has_returned`.

**Cost.** Only such a client starts more slowly, by the lost parallelism. It was not measured.
