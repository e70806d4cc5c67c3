# The audit of 0.4.0

A model that wrote none of the product ran [the audit](audit.md) whole, made a second record with its own clients and checker, and repeated
the scripts that showed the bugs of 0.2.0. No record has a wrong answer, a lost write or a missed deadline. The host had 32 cores and a load
average of 20 to 220, so the times are upper bounds.

## The product's audit

Its 54 scenarios include four upgrades from each of the four earlier releases. None was repeated.

| Commit | Seed | Passed | Calls | Longest time from a fault to a commit on all nodes |
|---|---|---|---|---|
| 692fc0cb | 24 | 54 of 54 | 85 million | 30.5 s, in `overloaded-links` |
| 692fc0cb | 30988 | 54 of 54 | 54 million | 34.8 s, in `overloaded-links` |
| e46c3b79 | 24 | 54 of 54 | 50 million | 28.1 s, in `overloaded-links` |
| e46c3b79 | 8000 | 54 of 54 | 60 million | 55.8 s, in `overloaded-links` |

The limit is 84 s. In `thin-distant-links`, the client with the 3 s timeout had no answer for 57 and 40 s on the first commit, and for 72 s with both seeds on the second,
against a limit of 85.5 s. The other clients waited at most 30 s. The rise was not examined. After the last fix of the stripes, `striped-payloads` and `large-values-on-thin-links` passed on 55198d90.

The audit [had accepted](audit-after-simplex.md) the refusal of a halted epoch in every scenario. It now does so only on one host, in the first
epoch of a cluster that 0.2.0 or earlier created. All runs above had that rule.

## The second record

Each node of a standing cluster was a host in its own network namespace. `wirefilter` delayed each link, `tbf` limited it, and nftables lost
and cut packets. Three client processes used 2,000 keys with Zipf exponent 1.2, and keys that are written once. Two of them put or read a large
value every 2 s, and one had a 3 s timeout. A command advisor gave each node its own values, with bursts of illegal and forbidden ones.

In a seeded order, the leader was killed at four times the load, paused, cut off from the nodes, cut off in one direction, limited to 0.5 Mbit/s,
wiped, rolled back, and killed together with a client. The cluster was split in halves, and restarted in turn. A node stayed down until the others had
committed; with 300 sessions, each node did. All nodes were killed, once with a wiped disk. Without a Byzantine node, a signing record was rolled back too.

A standing cluster refuses Simplex, and only an experiment's load starts with home nodes. The last two rows are therefore live experiments, with
emulated links, power losses of each or all nodes, a pause, a partition and lost disks. They share the evidence's readers and the workload with the product.

| Case | Nodes; round trip, links, loss | Byzantine node | Calls on 692fc0cb | Calls on 55198d90 | Longest time without an answer |
|---|---|---|---|---|---|
| Values of 1 MB | 4; 40 ms, 200 Mbit/s | | 1,267,609 | 948,846 | 11.9; 6.3 s |
| Relays, 200 KB | 7; 120 ms, 30 Mbit/s, 0.2% | Withholds payloads, suspects falsely, corrupts sync | 279,000 | 237,204 | 12.8; 10.9 s |
| Stripes, 500 KB | 7; 60 ms, 60 Mbit/s, 0.1% | Encodes inconsistently, sends selectively | 232,242 | 194,104 | 10.4; 12.8 s |
| 300 sessions | 4; 80 ms, 10 Mbit/s, 0.1% | | 60,667 | 44,270 | 8.4; 9.3 s |
| Simplex | 7; `wan`, 200 Mbit/s | Equivocates, withholds payloads | 200,326 | 198,549 | 9.0; 5.2 s |
| 512 sessions with home nodes | 4; `wan` | | 199,741 | 200,143 | 7.2; 5.8 s |

Five more records of the first three cases, on c05ebbbe and e46c3b79, had 1.9 million calls and no violation.

| Promise | Check | Planted, and found in every record |
|---|---|---|
| Linearizable calls; validity | Gibbons and Korach's zones for each key, on digests of the values | A stale read, a read of a later put, an altered value |
| A timed-out put precedes its client's later calls, and one without `may_commit` has no effect | Part of the zones | A late commit; a withdrawn put that is read |
| Durability | A final read of every key after all nodes were killed | A lost key; an unread key |
| 2f+1 copies | The files of the killed nodes hold each acknowledged put of a key that is written once | A missing copy |
| Agreement | One block, state and position per height | A fork |
| Progress | Each node commits within 100.8 s of a fault, and each session is served within 102.3 s | A starved session |
| Envelope and forbid rules; a value for each node | A value in force is the baseline's or the node's own legal hint's | A forbidden hint that is accepted; another node's value |
| Trace | Indexes are contiguous. The advisor's own log has at most one run of untraced hints per restart, and one more. | A missing evaluation; untraced hints |
| Fallback | No advised mode after three misses, or before six successes | A late fallback; an early return |
| An experiment's order and reads | The log runs on a dictionary, in session and real-time order, and gives each recorded result | A loss, a repetition, a delayed session, a stale read, a fork, a starved request |

The record does not check budgets, replay, the sandbox or the operator's recoveries, which the product's audit does. Neither tests fsync on a real disk.

**A correction of the checker.** With Byzantine relays on lossy links, the median latency was 4 s, so the client with the 3 s timeout had no answer
for 86 s. Others read hundreds of its puts of that time. That record passed, but a longer one would have failed for no fault of the cluster. Such a read now counts as service.

## The scripts of earlier bugs

On 692fc0cb, 120 of 136 scripts held unchanged, and no bug has returned. Deliberate changes had outdated the other 16. All but one hold after porting.

| Script | What outdated it | The project's test |
|---|---|---|
| `malformed_flood_fills_disk` | The command advisor's protocol | `test_long_malformed_lines_take_little_disk_space` |
| `padded_hints_exhaust_memory` | The same. An answer now holds 6 such hints per node instead of 16, so the port runs for 22 s instead of 8. | `test_long_hint_is_whole_within_the_budget_and_described_beyond_it`, which bounds the kept bytes and not the process's memory |
| `module_advisor_version_not_pinned` | The same | `test_loaded_package_and_its_requirements_are_pinned` |
| `program_in_place_not_pinned` | The same | `test_installed_program_is_pinned` |
| `report_shows_argv_value` | The same | `test_no_value_in_argv_reaches_the_page_or_the_tables` |
| `gap_request` | Moved modules | `test_requests_after_a_gap_are_no_backlog_until_the_gap_closes` |
| `half_closed_connections`, `half_closed_connections_crash` | The same | `test_member_keeps_at_most_one_half_closed_connection` |
| `oversized_request` | The same | `tests/client/test_size_refusals.py` |
| `result_query_burst` | The same | `test_burst_of_queries_builds_a_bounded_amount_of_results` |
| `stored_value_parsed_as_log_record` | The same | `tests/storage/test_stale_bytes.py` |
| `padded_execution_fills_disks` | The same; and reputation skips its leader, so the port uses round-robin | `test_header_has_no_unbounded_field` |
| `late_hint_applied_after_timeout` | Reputation skips its crashed leader, so the port uses round-robin | `test_timeout_does_not_restart_the_deadline` |
| `whole_host_rollback` | The nodes now [stop at the conflict](bug-whole-directory-rollback.md). The port recovers, and then reads the put. | `test_higher_snapshot_of_another_history_does_not_replace_the_log`, and the new `test_recovery_keeps_the_put_of_nodes_that_have_met_the_higher_history` |
| `catch_up_after_snapshot_is_quadratic` | Nothing: its set-up needs more than its 600 s on this host, with 0.3.0 too | `test_snapshot_precedes_a_long_gap_of_blocks`, `test_work_per_orphan_does_not_grow_with_the_pool` |
| `reply_group` | **It still fails**; see below | `test_session_cannot_join_the_reply_group_with_a_guessed_number` |

**The catch-up is linear.** Behind a snapshot and 15,000 blocks, the node committed within 1 s in three runs. With a base timeout of 300 ms, it then
gained about 350 blocks a second, and caught up after 36 and 43 s. With the script's 30 ms and four shared cores, it had not caught up after 60 s, which the script allows.

**`reply_group`** uses the key of the load generator's session 0, to which the group's replies are addressed. It got 60 to 90 heads of other
sessions in three runs, and 75 in both runs of its control, which guesses no group. 0.3.0 gave none. So the guess gains nothing, and the latency
is unchanged. Probably the generator and the script displace each other's connection, but that was not traced. No adversary of an experiment has a session's key.

**One defect.** `cluster status` showed a node that had stopped at a conflict only as stopped, although the manual says that it names the cause. It now prints the stored conflict.

**Wrong guess.** Three client scripts seemed to hang. They restarted themselves for ever, because the interpreter's path had been given with `..`.
