# A second user saw a healthy cluster as halted, and root's client disabled the owner's

**Found by** a model's independent test of the operator's tools.

**Symptom.** For a monitoring account, `status` advised `recover` while the cluster committed, and exited with 3 once it had stopped. After one
`sudo gact client`, each client of the owner failed with "Permission denied".

**Cause.** `status` counted data that it had no permission to read as lost. Root created a lock file that only root could write, and a client
gave up at the first lock file that it could not open.

**Fix.** A permission error shows no loss, so such a user gets the halt from the nodes' progress alone. Root gives a new lock file to the
directory's owner, and a client skips a session whose lock file it cannot write.

**Rejected.** Opening the lock file read-only, which fails if root's umask is 077.

**Tests.** `tests/runtime/launcher/test_second_user.py`. **Cost.** One more `open` per unreadable disk, and per lock that root takes.
