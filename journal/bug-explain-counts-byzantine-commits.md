# `explain` counted Byzantine nodes' commits

**Found by** a model's independent test of the analysis commands.

**Symptom.** It measured a commit gap of 7,622 ms where the verdict had 7,238 ms, and named a cause for the difference.

**Cause.** Its own scan for commit gaps, stalls and fail-overs read every node's rows.

**Fix.** It omits the Byzantine nodes, as the checkers do.

**Test.** `test_commit_gap_ignores_the_commits_of_byzantine_nodes`.

**Cost.** One array filter per trace segment.
