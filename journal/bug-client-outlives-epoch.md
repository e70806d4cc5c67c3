# An open client only timed out after a restore

**Found by** three independent tests by models: of the clients, the histories and the operator's tools. After a restore
or a recovery, each call of an open client timed out, and the message blamed the quorum.

**Cause.** The client read `cluster.json` once. Its chain, and after a recovery its keys, belonged to the abandoned log.

**Fix.** Going back in time starts an epoch with a new cluster id. While it has open calls, a client reads the file four
times a second, and fails all calls if the id differs. It does not reconnect, because its caller has seen writes that
may be gone. A host with the old file cannot authenticate the new nodes, so the timeout's message names that cause too.

**Cost.** Those reads. **Test.** `test_new_epoch_fails_open_and_later_calls` in `tests/client/test_lifetime.py`.
