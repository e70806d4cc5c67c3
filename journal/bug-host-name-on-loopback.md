# A cluster of named hosts never started with Debian's `/etc/hosts`

**Found by** a model's independent test of the operator's tools.

**Symptom.** With the line `127.0.1.1 HOSTNAME`, each `up --first-start` of the guide's example called the other hosts unreachable.

**Cause.** A node and the metrics server bound the first local result for their host's name, which only that machine can reach.

**Fix.** The machine's own name, which is its host name or one at 127.0.1.1, skips loopback results. If no other remains, the listener binds
all IPv4 addresses. Numeric addresses, `localhost` and other aliases of loopback addresses stay private.

**Rejected.** Binding the source address of the route to a peer: with several interfaces it need not be the one that peers resolve, and the
host's own nodes and clients still connect to 127.0.1.1.

**Test.** `tests/transport/test_listen_addresses.py`.

**Cost.** A cluster on one host that names its machine was private by accident, and is now reachable. CHANGELOG.md says so.

## Two defects of that fix

A model's independent test of it found both. The same test file covers them, and neither correction adds a lookup.

- Ports were reserved at 127.0.1.1 while the nodes bound 0.0.0.0, so `up` could select and store a port in use on 127.0.0.1. A reservation
  now binds the listen address. That also corrects a name whose first result is IPv6, while the nodes bind IPv4.
- A name at both 127.0.1.1 and an IPv6 address bound 0.0.0.0, because the family was selected before loopback results were skipped. The
  order is now the reverse. Link-local IPv6 results are skipped too, and a name at only `::1` binds `::`.

The choice of one family was still a guess: see [one listener per family](bug-one-address-family.md).
