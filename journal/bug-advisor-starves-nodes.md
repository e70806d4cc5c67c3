# A sandboxed advisor stalled live nodes by taking their CPU time

**Found by** a model's review of what an advisor controls.

**Symptom.** Beside an advisor with 200 busy processes, 49 nodes on two cores acknowledged none of 19,906 commands.

**Cause.** The sandbox did not limit CPU time. The kernel shares it per thread or, with autogroups, per session.

**Fix.** The supervisor of a live advisor counts its runnable threads every 50 ms. Above two per core, all get
`SCHED_IDLE` and half of the cores. No priority binds an autogroup, so more than two sessions on over half of the cores
end the advisor. The same run now acknowledges every command.

**Failed attempts.** A fixed affinity to half of the cores left gaps of 11 s, because nodes that woke there were moved
too late. A limit of two sessions per core let four sessions stop the commits. A fixed `SCHED_IDLE` was not tried: it
would make every advisor late on a busy host.

A model's independent test of the fix found that a demoted advisor kept a whole core through its autogroup, and that
scanning 3,500 sleeping threads took another. The advisor's host now lowers all its autogroups, and scans pause so that
they take 5% of a core.

**Test.** tests/advisors/hosting/test_cpu_limit.py.

**Cost.** One directory listing per process every 50 ms. Below the limits, an advisor still competes as an equal, and a
host that it saturates is reported.
