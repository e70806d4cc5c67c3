# A `gact node` beside `up --set` reverted the request size limit

**Found by** a model's independent test of the fix in `bug-foreground-node-keeps-refused-limits.md`, which caused it. No release had it.

**Symptom.** `gact node` started 0.3 s after `up --set network.bandwidth_mbit_per_s=0.5`. The new settings were stored, but the limit
stayed that of 1,000 Mbit/s, and a put of 1 MiB was accepted.

**Cause.** The node derived the constants from the old settings, after `up` had written its constants and before it stored its settings.

**Fix.** At first, `gact node` left the constants as they were while a command held the operator's lock. The settings lock of
bug-node-beside-a-settings-change.md has replaced that rule and its test.
