# Unfinished frames of faulty nodes displaced large read results

**Found by** a model's independent test of clients' histories.

**Symptom.** 10 of 31 nodes each sent a client the start of a 7.5 MiB frame. None of its 8 concurrent gets of 1 MiB was answered in 600 s.

**Cause.** The reserve for nodes' frames had 1 MiB for each faulty node, and above its bound it rejected the largest frame: each
correct result of 8 MiB. Nodes use the same reserve, so large blocks were exposed too.

**Fix.** The reserve holds f + 4 largest frames. Above that, it rejects a frame of the node that holds the most bytes over all its
connections, of which it can have three. So faulty nodes displace no correct node's frame while the correct ones hold at most one
largest frame each, and four in total. The 8 gets take 1.1 s. Sessions keep their [separate reserve](bug-partial-frames-evict-proposals.md).

**Rejected.** Evicting the slowest or oldest frame: a faulty node can restart its frame at any time, and send faster than a correct
leader on a thin link.

**Tests.** `test_partial_frames_of_f_nodes_displace_no_largest_frame` and `test_node_reserve_adds_up_the_connections_of_a_node`.

**Cost.** The memory that faulty nodes can make a member allocate rises by 16 MiB per unit of f: by default from 69 to 85 MiB with
4 nodes, from 78 to 238 MiB with 31, and from 117 to 901 MiB with 150. Nothing is allocated until a frame is announced.
With 10 such nodes of 31, each correct node grew by 172 MiB, against 70 MiB before. The host's memory check does not count that.
