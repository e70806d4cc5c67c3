# A request interval of 1 ms took over 9 GB in the simulator

**Found by** a model's independent test of inputs.

**Cause.** Each new request makes a new table of all open requests. Every simulated input kept its whole table until the
next garbage collection, and there were thousands of inputs per second.

**Fix.** An input that names a small part of its table gets a copy of that part. The case now peaks at 0.3 GB.

**Test.** `test_short_request_interval_takes_little_memory_in_the_simulator`.

**Cost.** One copy of at most that part per input. Its time was not measured.
