# One Byzantine node's `TimeZero` kept every correct host from starting

**Found by** a model's independent test of the core.

**Symptom.** All correct hosts were stopped, and the faulty node answered 2^64 - 1. Every `up` failed to pack that value.

**Cause.** `up` took the median of unchecked answers, even of a single one.

**Fix.** The time must be positive, and is at most the present. One before this host's previous time zero needs more than f equal answers.

**Rejected.** Always requiring more than f: the second of four hosts to start has only the first to ask. A faulty node can therefore still
choose a time within those bounds, which moves only fault windows and the trace's times.

**Test.** `tests/standing/test_peer_queries.py`. **Cost.** None.
