# One request after a gap kept every node in baseline mode

**Found by** a model's review of the code.

**Cause.** A node admits a request after a gap if the session claims that the gap is committed, because the node may lag.
With a false claim, or after an abandoned block, no leader could ever propose that request. It still counted as a
backlog whose wait grew without end, which the guard takes for censorship.

**Fix.** The backlog counts only the requests that continue the certified chain. A session's wait starts when its gap
closes.

**Rejected.** Dropping such requests at the next commit would cost a lagging leader the requests that it needs next.

**Cost.** None measured. The request stays in the session's own quota.

**Tests.** `test_requests_after_a_gap_are_no_backlog_until_the_gap_closes` and
`test_false_acknowledged_sequence_creates_no_backlog`.
