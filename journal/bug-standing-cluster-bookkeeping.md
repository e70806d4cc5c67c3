# Fault windows repeated, a moved cluster lost its ports, and scrapes lacked series

**Found by** a model's independent tests of the operator's tools and of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After one host's restart, its fault window occurred again | Each host took its own `up` for time zero | `up` asks the running nodes for theirs, with the message `TimeZero` | `test_all_hosts_count_fault_windows_from_the_start_of_the_cluster` |
| A new cluster took the ports of one that had been moved | Only the creation registered them | Each start does | `test_moved_cluster_registers_its_ports_again` |
| 1% of scrapes lacked three series | A file was deleted between the listing and its `stat` | That file is skipped | `test_disk_usage_skips_a_file_that_was_just_deleted` |
| `up` refused a restart with 89 MiB free | It asked for 30 MiB per node beside the existing data | Only a node without data needs that | `test_restart_needs_no_space_for_existing_data` |

**Rejected.** Keeping the stored time zero whenever a peer listens needs no message, but after a restart of all hosts the last ones
would never see their windows.

**No bug.** Moving the directory of a running cluster makes its nodes exit at their next new file, as any failed write does. After
`up` in the new location, the acknowledged put was there.

**Cost.** An `up` on one of several hosts takes a quarter of a base timeout longer, or one if a listening node does not answer.
