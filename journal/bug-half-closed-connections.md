# Half-closed connections had no bound

**Found by** a model's independent review of the code.

**Symptom.** One session that half-closed its connections and read slowly took over 1 GB of a node, and then its
descriptors.

**Cause.** At the peer's end of stream, the transport forgot the connection, although the socket stayed open until its
send queue was empty.

**Fix.** The connection stays in the sweep, and a peer's next half-close or next inbound connection aborts it.

**Test.** `test_member_keeps_at_most_one_half_closed_connection`.

**Cost.** A peer that reconnects before it has read the old queue loses those messages, which the protocol repeats.
