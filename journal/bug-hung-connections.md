# A connection that hung was never replaced

**Found by** a model's independent test of clients' histories.

**Symptom.** A proxy stopped forwarding on open connections and forwarded new ones. The cluster stayed halted.

**Cause.** The proxy's kernel acknowledged every byte, so `TCP_USER_TIMEOUT` never expired, and each send reset the idle
deadline. The reverse was wrong too: only a frame's header reset that deadline, so a body that took 35 s was cut off.

**Fix.** A member answers received bytes within one sweep, with a frame without a body if it has no message. It also does
so while it has paused reading. A connection that brings no byte for 15 to 20 s after a send is half-closed, and the
next send opens another. Any received byte resets the idle deadline. The same case now commits after 16 s.

**Failed attempt.** Aborting the silent connection lost a frame that the peer was just sending, which
`test_idle_close_loses_no_concurrent_message` showed.

**Tests.** `tests/transport/test_connection_limits.py`.

A half-close of a connection that the peer had just reset raised an error, which ended that sweep. It now closes the connection.

**Cost.** Wire version 3, and at most 53 bytes per active connection every 5 s.
