# Nominees that are dead or fail

**Problem.** The leader budget bounds lost time at 1%, and the guard followed a dead nominee again at each refill. So 1% of all
commands waited for a timeout: with one dead node of 1,000, p99 was 1,761 ms against the control's 395 ms.

| Option | Result |
|---|---|
| A smaller budget | Not built. It moves the same harm to a higher percentile, and takes the gain from good advice. |
| Skip a nominee that signed no QC of the last 8 rounds | Chosen. A crashed node is never followed. It withheld an entry of `good` in 0.1% of the evaluations. |
| Back off from a nominee whose view failed | Chosen too, for a node that votes but does not lead. With a budget of 5% for 300 s, it is followed once instead of at least five times. |
| Back off from all nominees after a failure | Not built. `good` has to try unknown leaders, and would lose its gain to the first faulty one. |

The signers come from the headers in the node's tree, not from the guard's state. A node that skipped a round would otherwise pick
another nominee than its leader, and stay in a class of its own in the simulator. A QC has only the first votes, so the rule also
skips nodes that are always slow: under advice for leaders behind a 60 ms delay, it bound in half of the evaluations.

The backoff starts at a timeout certificate, which all nodes see. A node's own timeout may be its own fault, and nodes that back
off from different leaders no longer form a majority for any.

## The rules at bfa1273

An entry is skipped as `silent-nominee` if it has signed no quorum certificate of the last 8 rounds. A certificate has only the first votes, so
this also skips a node that is always among the slowest. A restart forgets the backoff of `failed-nominee`.
