# Sleeping threads let an advisor stall live nodes

**Found by** a model's independent test of the advisor host.

**Symptom.** Beside an advisor with 3,500 sleeping and 16 busy threads, 49 nodes on two cores acknowledged 941 of 11,972 commands.

**Cause.** psutil reads a thread's state from /proc/ID/stat, for which the kernel sums over all threads of the process. A scan was
quadratic, and took 2.5 s. The pause after it is 20 times as long, so the advisor kept its priority for most of the run.

**Fix.** The scan reads /proc/ID/task/ID/stat, and takes under 0.1 s. An advisor with over 4,096 threads loses its priority at once,
which bounds the pause before a demotion. While an advisor starts, the host also pauses between its queries of the threads.

That left a pause of 2 s, and the advisor used 6.0 to 7.3 s of CPU time, against 4.1 s without the sleeping threads. The pause
therefore also ends when an advisor that still has its priority has used five times the scan's CPU time.

**Test.** `test_cpu_time_of_the_advisor_ends_the_pause_between_scans`,
`test_scan_time_per_thread_does_not_grow_with_the_thread_count` and
`test_advisor_with_too_many_sleeping_threads_loses_its_priority`.

**Cost.** The same run acknowledges every command. Scans can take a fifth of the CPU time of a busy advisor with
hundreds of threads, and the start of one with thousands is noticed up to 2 s later.
