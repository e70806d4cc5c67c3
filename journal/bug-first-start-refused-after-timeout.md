# After an interrupted first `up`, the advised `--first-start` was refused

**Found by** a model's independent test of clients' histories.

**Symptom.** The first `up` was killed when only node 0 had its disk. The next `up` advised `--first-start`, which said that node 0 had run.

**Cause.** Node 0 signed a timeout while it waited for a quorum. That raises `voted_round`, which the check took for a vote.

**Fix.** `--first-start` accepts an intact disk that matches its signing record and holds only timeouts of the epoch's first round: no
new block and no new certificate. A vote follows the sync of its block, so a node that has voted is still refused, including a first
leader that voted for its own proposal while it waited.

**Rejected.** Initializing that disk again: the node could then vote in a view for which its timeout reports an older QC, which can fork
the log. It keeps its disk. Judging by the signing record alone: a timeout hides the earlier votes of its view.

**Tests.** `tests/standing/test_interrupted_first_start.py`.

**Cost.** That node does not vote in the first view, so the first commit can take one more timeout.
