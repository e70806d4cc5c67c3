# A keepalive evicted a queued sync query

**Found by** a model's reading of the fix in bug-queued-proposals-fetched-again.md.

**Symptom.** In virtual time, a rate-limited source never answered the oldest of eight queued queries after a keepalive arrived.

**Cause.** A source queues eight queries per member. A correct member can have eight outstanding, and sends keepalives in addition.

**Fix.** The queue also holds the member's newest keepalive. It stays in order, because an early response would signal a lost query.

**Test.** `test_keepalives_evict_no_queued_query_and_are_answered_last`.

**Cost.** Nine queue entries per member instead of eight.
