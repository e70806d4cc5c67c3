# Creating a client failed now and then with SystemError

**Found by** a test of the client that failed twice in parallel runs.

**Cause.** Kernels load in parallel threads, and each parsed its sources for the cache key. In CPython 3.11.7, concurrent
calls of `ast.parse` can raise "AST constructor recursion depth mismatch".

**Fix.** The calling thread parses the sources first, and the others find them cached.

**Test.** `test_parallel_load_parses_sources_in_the_calling_thread_only`.

**Cost.** None is expected, because parsing holds the interpreter's lock anyway. It was not measured.
