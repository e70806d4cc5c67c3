# Messages that were only decoded halted a live cluster

**Found by** a model's independent test of the fix for [invalid messages](bug-invalid-messages-halt-nodes.md).

**Symptom.** With one node's key, one old timeout certificate with 4.4 million groups per second stopped commits for 69.8 s
of 70 s. With a session's key, the gap was 44.8 s. An old header with 900,000 empty requests also stalled the cluster.

**Cause.** Only a verifier's rejection was charged to the sender. These messages were decoded and encoded again, and then
dropped for their round or their sender before any verifier saw them. A body that failed to decode at its last byte only
closed the connection.

**Fix.** The connection charges the decoding time to the sender's token bucket if an authenticated body is malformed, or if
a tuple in it is longer than in any message that a correct member sends or relays (`transport/padding.py`). A body that
does not match its digest is not charged, because the network may have changed it. The longest gaps in the three cases are
now 10.5, 10.4 and 6.8 s, with all three clusters running at once on four cores.

**Rejected.** `max_length` on the message types would also apply to stored blocks, and cannot depend on `max_block_bytes`.
A minimum of encoded bytes per request would charge a correct relay for a faulty leader's empty requests. Charging all
decoding time would block a correct leader under load.

**Not covered.** Useless messages of legal length needed [fair scheduling](bug-useless-messages-halt-nodes.md).

**Cost.** One more reading of the thread's clock per message, and a walk over the fields of a body of 1 KiB or more, which
does not visit its requests.

**Tests.** `tests/transport/test_padding.py`.
