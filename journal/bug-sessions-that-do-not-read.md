# Sessions that never read fill their own send queues: no bug

**Raised by** a model's independent test of the transport, as a lead.

**Measurement.** Four mock sessions sent node 0 of four empty submits with an old view, as fast as it read them, for 95 s, and read none
of the redirects. All processes shared one core. The node grew from 60 to 96 MiB. After about 60 s its kernel reset the four connections,
by `TCP_USER_TIMEOUT`, and the node grew no further on their new ones. The cluster committed 2.4 blocks per second throughout, and
all eight puts of a correct client succeeded.

**Why it is no bug.** Each queue has the documented bound of 8 MiB plus two frames, and a full one drops only replies to its own
session. Only a member's key opens a connection, and the scheduler limits the time that all sessions take. The bound is per member, so
the worst case grows with the number of faulty sessions; that was not measured with hundreds of them, or with ones that read slowly.

**Test.** `test_queue_to_a_peer_that_does_not_read_is_bounded` in `tests/transport/test_tcp.py`.
