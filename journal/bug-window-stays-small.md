# A client that was never idle kept its small window after a timeout

**Found by** a model's independent test of the clients. It was a regression of the fix in `bug-backlog-starves-its-client.md`.

**Symptom.** 30 s after a pause of all nodes, with one small put every 0.3 s, 624 of a burst of 10,000 puts timed out.

**Cause.** The window grew only by the acknowledged bytes, and was reset only when no request was open.

**Fix.** A timely acknowledgement also resets it, if no command has waited for the window since that request was signed.
All 10,000 puts now succeed, in 7.9 s.

**Test.** `tests/client/test_load_shedding.py`.

**Cost.** None measured. An overload that pauses for a round trip starts again with the whole window.
