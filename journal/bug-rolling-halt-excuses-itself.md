# A rolling restart's halt extended its own deadline

**Found by** a model that tested the core of 0.4.0.

**Symptom.** Four nodes on `wan` restart in turn, one every 1.6 s, each down for 1.2 s. Nothing committed for 84 s, live and
simulated, and `gact run` exited with 0: `progress` was `not_checked`. A halt of 1,800 s failed only after 1,683 s.

**Cause.** A gap across several healthy periods got the time of each view whose leader was faulty near its start
([option 4](progress-under-churn.md#options-for-a-moving-set-of-faulty-nodes)). That option assumed that such views are a
fixed small share. But here each restart ends exactly one view, so most views overlap their leader's restart, and the deadline
grew almost as fast as the halt.

**Fix.** Only faults that select the leader, through `nodes = "leader"` or `follow_leader`, extend the deadline. They follow
any leader order, so no protocol can escape them. A fault on fixed nodes is known before the run, and it is the protocol's own
timing that makes its views meet it. The gap's deadline is then the longest D of its periods, 67.2 s here. Both halts now fail with
it, and the live run exits with 1.

**Rejected.** Excusing a gap only after more than L consecutive views with a faulty leader, or only while fewer than six views had a
correct one, still reads the excuse off the halt. We expected a quarter of the views to have a faulty leader; the 1,683 s show
about nine tenths.

**Cost.** Fixed windows that someone has aligned with the seed's leader order now fail `progress`, where they were undecided.
The promise covers them: at most f nodes are faulty at once.

**Tests.** `test_deadline_of_a_rolling_restart_does_not_grow_with_the_halt`. The halt itself
[has its own fix](rolling-restart.md#notices-for-a-third-view), which `test_four_nodes_commit_while_one_restarts_every_1600_ms` shows.
