# A slow upload waits for a whole rotation of leaders

**Found by** a model's measurements for `bug-slow-transfers-are-repeated.md`.

**Symptom.** With 31 nodes, a put that needs 63 s of its client's link takes 69 to 134 s in virtual time. The session deadline is 85.5 s.

**Cause.** The upload goes to the current leader. Nodes forward no request, so it commits when that node next leads after its end.

**Failed attempt.** After 2 s, the library estimated the upload's duration. It then restarted the upload with the leader of the first
reserved view after 1.1 times that estimate, if that leader's grant arrived within 5 s of the start. From ten starting times in virtual
time, the put took 72 to 84 s.

With 31 live nodes and five clients on 0.16 Mbit/s each, no upload restarted in an instrumented run, and the estimates were 34 to 61 s
for remaining times of 54 to 70 s. So a restart would have missed its view too. The puts took 62 to 86 s with the attempt, and 70 to 84 s
without it. It was dropped.

**Fix.** The node [forwards](home-nodes.md) the upload. Leaders grant large forwards, because one session could otherwise make every node
queue a large request for the same leader.

**Test.** `test_upload_that_takes_a_minute_meets_the_session_deadline_with_31_nodes`
