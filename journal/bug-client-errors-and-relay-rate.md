# Errors that were no `GactError`

**Found by** models that tested the clients and the core of 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| A call after a fork, or from a second event loop, raised a plain `RuntimeError`. | These checks predate the promise on errors. | The error is both a `RunError` and a `RuntimeError`, so handlers of either work. |
| A session's lock file on a read-only file system raised `OSError`. | Only `PermissionError` was converted. | Any error skips that session, and the message has its reason. |
| `cluster.relay_bytes_per_s = 1` crashed a run on shared hosts. | The halved rate was 0. | It is at least 1. |

**Tests.** `tests/client/test_lifetime.py`, and `test_lowest_relay_rate_commits_on_shared_links`.
