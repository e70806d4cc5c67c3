# Connections by host name failed with a slow name server, or after the main thread

**Found by** a model's independent test of the clients.

**Symptoms.** With the first of two name servers down, no connection opened, and a restarted cluster committed nothing.
Separately, an open `Client` only timed out once the program's main thread had returned.

**Cause.** Each connect looked the name up inside its 3 s timeout, and the second server answers after 5 s. The lookup
ran on the default executor, which refuses work after the main thread.

**Fix.** `transport/host_names.py` looks each name up once per process, on a thread of its own, and again in the
background at each connect: a refresh only after a failed one kept an old address that still accepted connections. Each address gets its own timeout, and the one that worked is tried first.

A node also could not listen on a name with only an IPv6 address, because it took every name for IPv4.

**Tests.** `tests/transport/test_host_names.py`.

**Cost.** A changed address is used after one failed connect.
