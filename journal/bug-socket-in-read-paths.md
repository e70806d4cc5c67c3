# An advisor without a network reached a host's Unix socket

**Found by** a model's independent test of the inputs.

**Symptom.** A sandboxed advisor sent data to a server whose socket was below `read_paths`.

**Cause.** The namespaces permit Unix sockets, for `multiprocessing`, and a read-only bind mount does not prevent `connect`.

**Fix.** Each readable directory is an overlay mount. The kernel finds a socket by its inode, and an overlay has its own, so a socket
that is created later is unreachable too. If the kernel refuses the overlay of a directory other than the system's, seccomp denies Unix
sockets. A socket or a named pipe that `read_paths` itself names is refused.

**Rejected.** Masking the sockets that exist at the start misses a server that restarts. Denying all Unix sockets breaks PyTorch's
`DataLoader`. Landlock covers `connect` only in the newest kernels.

**Test.** `test_socket_below_read_paths_is_unreachable`, `test_directory_that_cannot_be_overlaid_denies_unix_sockets`.
**Cost.** Before Linux 5.11, or with a mount below a readable directory, the advisor has no Unix sockets.
