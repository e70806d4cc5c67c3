# A comparison of campaigns paired the recoveries of different faults

**Found by** a model's independent test of the research tools.

**Symptom.** The second campaign inserted a 1 ms latency fault before the first one's crash. `gact compare` reported that the
longest catch-up fell by 71%, although it was identical. The longer recovery of an appended fault was omitted.

**Cause.** The restriction to common recoveries paired them by table and index, which identify a fault only within one schedule.

**Fix.** The restriction applies only if `faults`, `byzantine` and `load.bursts` are equal. Otherwise each advised run
contributes its own longest time. `--by` pairs only runs with equal schedules, so it was not affected.

**Test.** `test_campaigns_with_different_faults_compare_their_longest_recoveries`

**Cost** (reasoned). Between different schedules, the longest time can belong to a fault that only one campaign has.
