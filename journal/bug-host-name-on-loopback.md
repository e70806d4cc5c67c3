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
