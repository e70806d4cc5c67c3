# Modelled and real link times added up, so puts within the capacity condition stopped commits

**Found by** a model's independent test of recorded client histories.

**Symptom.** Four nodes had real links of 7 Mbit/s, declared for both directions. Six clients put 870 kB in a loop, which is 3.98 s of the
allowed 4 s. The longest commit gaps of eight runs were 23 to 53 s, and three exceeded the deadline of 42 s.

**Cause.** The sender's shaper held each copy for its modelled link time, the real link took that time again, and the receiver's model
queued it once more. Rounds then exceeded the largest timeout.

**Fix.** With several `live.hosts` that are not loopback addresses, the bandwidths describe real links. The sender writes a packet at the
start of its modelled link time, and the receiver applies only faults. The gaps of eight runs were then 17 to 27 s.

**Not changed.** The sender still paces, because that lets the first relay start early and keeps bulk messages behind the round's. For that
reason a bulk message is still written at the end of its modelled time. Uploads still share the real link with proposals, so some rounds expire.

**Test.** `test_time_on_a_real_link_is_not_modelled_too` and `test_senders_share_the_receivers_link` in `tests/transport`.

**Cost.** Such a cluster on links that are faster than declared no longer emulates the ingress limit or a message's own link time.
Experiments, whether live or simulated, are unchanged.
