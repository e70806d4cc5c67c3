# Defects that every checker passed

Each row is a defect that was planted, or an honest run, with which all promises passed. `tests/defects/test_recovery.py` keeps them.

| Hole | Cause | Fix |
|---|---|---|
| A lost sync at the restart after an injected disk loss | A fault was kept for the next start if it ended at or after the current one, and a simulated node starts exactly at that end. | A fault is kept only after an intact start in its first half. In a live run such a start can precede the kill. |
| 178 of 19,753 acknowledged commands were not checked | The last leader was listed as Byzantine, and the run ended before a correct node had its commit certificate. | The drain waits for the acknowledged height. If it times out, the check says how many commands remain. |
| A node executed on a corrupt snapshot | The restored state took its digests from the offer, and the trace had no snapshot digest. | The digests come from the restored bytes, and each traced commit has the snapshot's digest. |
| A node found its own disk damaged | Any start from a lost disk was accepted. | A loss that no fault explains fails `durability`. |
| An old disk that the node did not detect | The fault excused the loss whatever the node reported. | It does so only if the node detects the loss, or has no signing record that could reveal it. |
| One endorsement elects a leader | No checker counted endorsements. | `ElectionChecker` counts the traced votes. |
| No abstention after a restart | Only a repeated vote failed, which needs a rare schedule. | `RestartChecker` bounds the first vote by the last commit before the restart. |

## Options that were not taken

- Bounding the first vote by the node's own recovered round misses the mutant: after four seconds down, the cluster is already two views
  ahead of it.
- The child of the last committed block gives a bound that is one round tighter. A quorum enters that round only milliseconds before the
  commit, which is within the clock skew of several hosts, so a correct node could fail.
- Ending the drain one commit after the last acknowledgement needs no acknowledged height. It lengthens every run, and is wrong if the
  only nodes that hold the certificate are down.

Removing the chunk's hash check now ends the three seeds that passed with "the snapshot is malformed": the node no longer votes on the
corrupt state, which changes the chunk that its second download corrupts. The test therefore corrupts a value chunk directly.
