# `down --fence --host OTHER` succeeded on the wrong machine

**Found by** a model's independent test of the operator's tools.

**Symptom.** It exited with 0 and stopped this host's advisor, while the other host's nodes ran on. `status` called them stopped.

**Cause.** Only `up` checked that `--host` is local.

**Fix.** Every command refuses a `--host` that is not this machine's address, unless its nodes have run in the directory, as after a lost address.

**Test.** `test_host_cannot_be_fenced_from_another_machine`.

**Cost.** One address check, 0.2 ms.
