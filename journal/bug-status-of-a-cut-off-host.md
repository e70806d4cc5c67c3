# `cluster status` said "halted" on a host that was only cut off

**Found by** a model's independent test of the operator's tools.

**Symptom.** On a partitioned host, `status` printed "The cluster is halted" and advised `recover`, while the other hosts committed.

**Cause.** The command reads only this host's files, and took their stall for the cluster's.

**Fix.** If the other hosts have a quorum of nodes, the state is `stalled`, and the text names both explanations. Otherwise the cluster
cannot commit without this host, and is still called halted. `halt` in the JSON output has the text in both cases.

**Rejected.** Deciding from connection attempts: a firewall may refuse them as a stopped node does, and a paused node accepts them.

**Test.** `test_status_names_a_halt_without_a_cause_on_this_host`. **Cost.** None.
