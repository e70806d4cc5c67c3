# An overloaded client got no answer at all

**Found by** the audit's `overloaded-links`, whose timeout of 3 s had then been raised to 15 s.

**Symptom.** With 3 s, one session had no answer for 77 and 128 s (seeds 24 and 1), although its requests committed.

**Cause.** The client kept 1 MiB of signed requests open, which was 10 s of its share of the blocks, and signed the oldest call next.
Each call was signed just before its timeout, behind calls that had timed out.

**Fix.** `client/load_shedding.py`. Late acknowledgements shrink the window of open requests, timely ones grow it, and an idle session
resets it. While it is reduced, unsigned calls with less than twice the latency left fail at once. The scenario has 3 s again. Its
longest gaps were 31 to 61 s in six runs. Three of its rounds take 2.6 s and it kills nodes, so few calls can be answered in 3 s.

**Failed attempts.**

- Draining the backlog and then skipping old calls gave each client about one chance. The gap was 119 s.
- Leaving skipped calls to their timeouts failed the linearizability check: a later call was answered while an earlier put was open, and
  that put never took effect. So did reporting `may_commit` for a call whose timeout coincided with its shedding.

**Tests.** `tests/client/test_load_shedding.py`.

**Cost.** After a timeout with a backlog, a call can fail up to twice the latency before its own timeout, and the window needs five
commits to grow from 32 KiB to 1 MiB. The scenario answered 380 to 556 calls/s, against 372 and 486 before.
