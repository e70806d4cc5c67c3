# One member's invalid messages halted a live cluster

**Found by** a model's independent test of the core.

**Symptom.** With one node's key, 1,000 invalid certificates a second stopped commits for 78 s. So did a correct leader's
header with 900,000 empty requests, sent every 2 s.

**Cause.** An invalid message was dropped, but only after a pairing or the hash of every request, and without any
consequence for its sender.

**Fix.** The verifier and the validator count their rejections. The live driver charges the time of a message that raised
that count to its sender's token bucket. While the bucket is empty, the sender's frames are dropped undecoded. All f
members together get under 1/24 of a node's time. The node's step function sees only a lossy link, so replay and the
simulator are unchanged. A payload with more requests than its header's size allows is rejected unhashed, so no relay
forwards a leader's padding either. The longest gaps in the two cases are now 2.9 and 4.0 s, with 2.8 s in the control.

**Rejected.** A permanent ban would turn each forging behavior of an experiment into a crash. Charging every message that
causes no progress would also cover valid but useless ones. At 1,000 nodes, however, a fair share is 0.3 ms per round,
which correct nodes' timeouts and sync responses can exceed.

**Not covered.** Valid but useless messages still cost their decoding, and the verification of certificates that are not
among the 256 cached ones. [Fair scheduling](bug-useless-messages-halt-nodes.md) covers both, and has replaced the counts
of rejections and their penalty.

**Cost.** One reading of the thread's clock per message.

**Tests.** `tests/runtime/live/test_invalid_messages.py`.
