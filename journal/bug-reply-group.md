# A session could take other sessions' acknowledgements

**Found by** a model's review of the code.

**Cause.** The load generator's sessions share replies by naming one group, and the groups were 1, 2 and so on. Any
session could name one, and the lowest session receives the group's replies.

**Fix.** The group numbers derive from signatures of all the generator's sessions, so joining takes all their keys. Nodes
see the numbers, so a Byzantine node could still pass one to a session. Both are the experiment's own processes, and a
standing cluster's clients name no group.

**Test.** `test_session_cannot_join_the_reply_group_with_a_guessed_number`.

**Is the remainder a bug?** No. Using a revealed number takes a session's key, because a node accepts a `Submit` only from
a session's address, and only for that session. Groups exist only in experiments, where the generator holds every
session's key. The adversary controls the advisor, the network and f nodes, and so no session. A standing cluster's
session may be hostile, but each library client there is alone in its group.
