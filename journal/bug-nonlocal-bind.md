# Every host started every node

**Found by** a model's independent test of the operator's tools.

**Symptom.** With `net.ipv4.ip_nonlocal_bind = 1`, each of four hosts ran all four keys, and the log forked.

**Cause.** A successful `bind` was taken for proof of a local address.

**Fix.** The address must also be a loopback address or be assigned to an interface. `up --host` and `gact node` check it too.

**Test.** `test_address_is_not_local_because_bind_accepts_it`. **Cost.** An address that is local only through a route is refused.
