# Host failures became verdicts

Found by a model's independent test of the campaigns.

**Symptom.** A 4.3 s freeze hid a harm, a frozen Ray host or stopped nodes gave `harmed`, and a full disk was final.

**Cause.** Only freezes above 5 s on the runner's host were noticed.

**Fix.** Every host samples its clock, its processes and its disks, and a disturbed run is void. A failure of safety or
`envelope` stands; one of `fallback` does not, because it depends on timing.

**Test.** `tests/experiment/test_void_runs.py`

**Cost.** A sampling thread per host, and repeated runs. A cgroup freeze of only some nodes is not detected.
