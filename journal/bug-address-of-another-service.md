# A node was unreachable if the first address of its name was another service

**Found by** a model's independent test of the clients.

**Symptom.** A host name had two addresses, and another program accepted connections at the first. No message reached the node.
`recover` also took that program for a running node.

**Cause.** A completed TCP connect counted as success, and made the address the preferred one.

**Fix.** A connection that ends before one authenticated frame moves its address to the end of the list, for that port. The challenge
proves nothing, because another cluster's node sends one too. While another address has never failed, a handshake gets 3 s instead of 15.
Operator commands try every address, and ignore a listener that closes or speaks another protocol. A silent one may be a paused node.

**Tests.** `test_next_address_is_used_if_the_first_is_not_the_node`, `tests/standing/test_health.py`.

**Cost.** Messages that were queued for the wrong address are lost until their retry. `status` waits 2 s for paused nodes of other hosts.
