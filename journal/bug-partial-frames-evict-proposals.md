# Concurrent large puts displaced proposals

**Found by** a model's independent test of clients' histories.

**Symptom.** 100 clients with one 1 MiB put each, on a link of 100 Mbit/s, got 0 to 11 acknowledgements in 130 s.

**Cause.** All partly received frames shared one reserve, and above it the sender of the largest frame was disconnected.
Correct clients filled it, and the largest frame was the leader's proposal.

**Fix.** Nodes and sessions have separate reserves. A session's frame that does not fit waits unread, in order of
arrival, so TCP slows its sender. Only if no waiting frame is admitted for a whole sweep of 5 s does the frame that lacks
the most bytes lose its connection. The same case now acknowledges all 100 puts, with a longest commit gap of 1 s.

**Failed attempt.** At first no waiting frame was read at all. A model's independent test of the core then put 100 clients behind one
20 Mbit/s link: they held the reserve for minutes, and a local client's put of 300 kB timed out. A waiting frame is now read on, into
a buffer that doubles, while it arrives fast enough to end within 11 s (`test_fast_session_overtakes_slow_ones`).

**Rejected.** Evicting among sessions discards bytes that the link has already carried, and the retries fill the reserve
again. A buffer for each session needs 17 MiB times the number of sessions.

**Tests.** `tests/transport/test_connection_limits.py`. The test of the shared bound had a session among its seven
senders; it now has the six nodes, and the same bound of four frames.

**Cost.** Up to eight more largest frames of memory, 136 MiB by default. Sessions that stall on purpose can delay
other sessions' frames above 16 KiB, by up to 10 s each.
