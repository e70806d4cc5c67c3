# Host failures became verdicts

Found by a model's independent test of the campaigns.

**Symptom.** A 4.3 s freeze hid a harm, a frozen Ray host or stopped nodes gave `harmed`, and a full disk was final.

**Cause.** Only freezes above 5 s on the runner's host were noticed.

**Fix.** Every host samples its clock, its processes and its disks, and a disturbed run is void. A failure of safety,
`envelope` or `fallback` stands. The first fix voided a failure of `fallback` too, but that checker uses the node's own traced times.

**Test.** `tests/experiment/test_void_runs.py`

**Cost.** A sampling thread per host, and repeated runs.

## Failures of `trace`, `budget` and plug-in checkers

A model's review found that a void run still discarded these. A live node traces the one time that it read for each event, and records how
late that was, so a stop cannot fail `trace` or `budget`. Only `progress` is now left out.

A plug-in checker may judge latencies, which a stop does change. On a disturbed run it therefore ends at its first access to a measured
time, and only its earlier violations keep the run. A kept run is checked again in full, as one on a saturated host. A checker that forbids
an untimed effect of the stop, such as a view change, also keeps the run: that cannot be told from its code, and a lost violation is worse.

**Tests.** `test_disturbed_run_is_kept_if_it_violates_trace_or_budget`; `tests/checks/test_untimed_evidence.py`

## Repeated stops, and cgroups

A second independent test stopped a control 20 times for 0.42 s, and got `unharmed` for a real harm: only the longest suspension
counted. Suspensions now add up in a leaky bucket for each process and for the host. The sampling thread's wait for a core is left out,
so that a busy host is saturated and not void. Host freezes of at most 0.1 s are not counted, because a wait for the GIL looks the same.

A process in a frozen cgroup is in state S or D, not T, so its group's freezer state is read too.

**Tests.** `tests/runtime/test_suspensions.py`, in virtual time; `tests/test_cgroups.py`, on a copy of the kernel's file layout. No test
uses a real freezer.

The same test stopped an external advisor's own process, which no monitor watched. That now marks the advisor as failed, so the verdict is
`inconclusive` unless it finds a harm. A void run would let an advisor discard its own results
(`test_external_advisor_that_is_stopped_has_failed`).

A runner that was killed while it checked a disturbed run left the manifest, so the void run counted as finished. A run now has the file
`unverified` until it is accepted (`test_run_that_is_killed_before_it_is_declared_void_is_repeated`).
