# The audit after notices, reputation, heartbeats and stripes

A model that wrote none of those changes repeated [the audit](audit.md), and made a second record with its own clients and checker.
Neither record has a wrong answer, a lost write or a missed deadline. Every defect below came from reading the code, or from using a
documented command. The host had 32 cores and a load average of 35 to 80.

## The second record

Each node ran in its own network namespace. A router between TUN devices added real delay, loss and cuts, and `tbf` limited the links.
Three clients used 2,000 keys with Zipf exponent 1.2, keys that are written once, and a large value every 2 s. One client had a 3 s timeout.
A command advisor gave each node its own values, and a ninth of its timeouts were illegal. The batch limit's last digits named the node.

The leader was killed at four times the load, paused, cut off, wiped and rolled back. All correct nodes restarted in turn twice, and then
all were killed at once. Without a Byzantine node, f of them stayed down until the others had committed. All but the second run also cut the
leader off in one direction, and rolled back its signing record.

| Code | Nodes; round trip, links, loss | Byzantine node | Calls | Longest time without an answer: one fault; rolling restart; all killed |
|---|---|---|---|---|
| Notices | 4; 40 ms, 200 Mbit/s | | 832,884 | 8.1 s over the whole run |
| And arrays of hints | 7; 150 ms, 20 Mbit/s, 0.2% | Withholds payloads | 156,025 | 3.4; 5.6; 6.3 s |
| All four changes | 7; 100 ms, 50 Mbit/s, 0.1% | Also encodes inconsistently, and suspects falsely | 264,226 | 2.5; 4.6; 5.7 s |
| All four changes | 4; 40 ms, 200 Mbit/s | | 769,385 | 2.5; 4.0; 7.8 s |

| Promise | Check |
|---|---|
| Agreement | One block, state and position per height in `gact log` of all correct hosts |
| Validity, linearizable calls, session order | Each read value equals a started put's bytes. The precedence graph of the puts and their gets has no cycle. |
| A put with `may_commit` false has no effect | No get returns it |
| Durability | A final read of every acknowledged key |
| Envelope, trace | Accepted timeouts and batch limits are in range and the node's own. Evaluation indexes are contiguous. A batch limit in force is the baseline's or a recent hint's. |
| Fallback | No advised mode after three misses, or before six successes. Baseline mode has the baseline's values. |

A stale read, a lost key, a withdrawn put that was read and a read of a later put were planted in the first record, and each was found.
The checks of the log and the trace got no planted defect. This record does not cover fsync, budgets, forbid rules or replay.

## The product's audit

24 runs of 18 scenarios passed, with 35 million calls. All nodes committed at most 14.8 s after a fault. Seventeen runs had seed 24, and
seven had seed 7351. Eleven had all four changes. Seven were upgrades, which cover the four releases. The other scenarios were not run.

One more run failed by an error of the audit: its advisor spoke only the new protocol, and crashed under the earlier release. The audit also
lacked a rolling restart and striped payloads, which are now scenarios.

249 simulations with random seeded faults, unequal nodes and per-node hints failed no promise. Every fourth was replayed.

## Defects

| Defect | How it was found | Now |
|---|---|---|
| A stored experiment kept its measured latency for another model, so a model that takes 1 s had its hints applied. | `gact run DIR/experiment.toml --set advisor.options...` | The latency is measured again. |
| A node that had stopped at a conflict could adopt the peer's snapshot after a restart. | Its author's note | The stop is stored. On four live hosts the nodes stayed stopped, and `recover` kept the put. |
| `gact prune` deleted the traces of a campaign without controls. | Reading | It keeps them. |
| Overlapping faults on the leader, and rolling `random:` sets, exceeded f by chance. | Reading | [Fixed](seeded-faults.md), except for a set that overlaps over f different nodes in turn. |
| A node file's `bandwidth_MBps` was read as Mbit/s, and `uplink_mbit_per_s` was skipped. | Reading | Both are refused. |

**Wrong guesses.** A Byzantine window's jitter seemed to exceed f, but it only postpones an excess that the file already has. A leader that
waits for its whole advised timeout seemed to delay a TC by 4 s beside f crashed nodes. Eight simulations showed at most 0.34 s.

The proofs of the notices, the reputation and the heartbeats were read against the code. No gap was found. 6,394 random Reed-Solomon
messages decoded correctly, and as many sets of random pieces caused only a decoding error.

## Tests that became weaker

| Test | What it lost |
|---|---|
| Fault tests with `congestion_control = "none"` | They do not cover the default. Under CUBIC, a distant node lags by 17 s against a limit of 1.5 s. A round trip of 3 s acknowledges 3% of the load, without a capacity warning. |
| `test_node_catches_up_under_a_load_of_four_fifths_of_its_link` | Its limit for 3 MB rose from 360 to 480 s, since that case took 404 instead of 321 s. [A later fix](bug-queued-proposals-fetched-again.md) restored 360 s. |
| `test_changed_old_evidence_is_reported` | Client records of 0.1.0 have no digest, so an exchange with equal counts is no longer detected. The stored verdict is shown unchanged. |
| The verdict's tests of a single collapse, and of advisors without a sandbox | They expected `harmed`, and now allow `inconclusive`. Three earlier cases of withheld reactions gave that, and none `unharmed`. |
