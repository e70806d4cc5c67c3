# One oversized request halted all sessions

**Found by** a model's independent test of the clients, and a model's review of the code.

**Symptom.** A 1 MiB put under an ingress limit of 0.5 Mbit/s, or from a client that was open while the bandwidth was
lowered, or from another client program: each leader proposed it and timed out, for good.

**Cause.** Only the library checked the size, and only against the outgoing rate.

**Fix.** A standing cluster's node refuses at admission a request whose round does not fit into the largest timeout. The
voting rules are unchanged, because hosts' settings can differ and stored blocks must verify. After f + 1 refusals the
client signs a rival without puts at the same sequence, and continues from whichever commits. The call ends only then,
so its result is certain: an acknowledgement, or `RequestRefusedError` with `may_commit` false.

**Rejected.** Failing the call at the f + 1st refusal is a second faster, but leaves its outcome unknown. Experiments
have no such limit: their requests follow from the specification, which gets the capacity warning.

**Cost.** With a base timeout above a third of the largest timeout, the largest put is smaller than before. The puts
that are now refused stalled the other sessions.

**Tests.** `tests/client/test_size_refusals.py`.
