# A forked client acknowledged a put that never ran

**Found by** a model's independent test of the clients. Two workers inherited one `AsyncClient` and made the same put.
The second was acknowledged and changed nothing. Also, `close()` kept the session locked while any forked child ran.

**Cause.** The children shared the owner nonce, so the second signed the first one's request, byte for byte. Only
`Client` compared process ids. A `flock` lasts until every copy of its descriptor is closed.

**Fix.** `AsyncClient` refuses calls in another process, where `close()` does nothing. The owner unlocks explicitly.

**Cost.** One `getpid` per call. **Test.** `tests/client/test_lifetime.py`.
