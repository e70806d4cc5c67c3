# A host listened on one address family

**Found by** a model's independent test of [the fix for Debian's `/etc/hosts`](bug-host-name-on-loopback.md).

**Symptom.** Two named hosts never connected, and `up` exited with 3, if each knew its own name at 127.0.1.1 and an IPv6 address and its
peer's only in IPv4. The same happened with only the loopback line and peers in IPv6.

**Cause.** A node had one listener, and a machine cannot tell in which family its peers resolve its name.

**Fix.** `list_listen_hosts` adds the name's address in the other family, or that family's wildcard if a loopback line hides it. Nodes and
port reservations bind both. A second address that the machine cannot bind is omitted, so a machine without IPv6 starts as before.

**Rejected.** One dual-stack socket cannot combine a wildcard in one family with a specific address in the other. A second listener for
the metrics would expose them, without authentication, past firewall rules for IPv4.

**Regression of the first fix.** An IPv4-mapped address of the name stopped every node, because the probe could bind it and the
IPv6-only listener could not. The probe is now IPv6-only too (`test_ipv4_mapped_address_gets_no_listener`).

**Test.** `tests/transport/test_listen_addresses.py`.

**Cost.** One socket and two or three lookups per node start. With only the loopback line, the nodes' ports, which authenticate every
connection, are now also open over IPv6. CHANGELOG.md says so.
