# A power loss after a start from copied files lost acknowledged puts

**Found by** a model's independent test of the operator's tools.

**Symptom.** The operator moved the data to another volume, or copied the directory to a host, and ran `up`. A power loss within 30 s left
`genesis`, checkpoints, closed segments or keys empty on every node.

**Cause.** A start synced only the last segment, and assumed that gact had written, and so synced, every other file.

**Fix.** Before a node of a standing cluster starts, the command syncs its data, its trace, the settings, every epoch's keys and files, the advisor's copy,
and all directories and links that lead to them. An experiment's files are always written by gact.

**Rejected.** `syncfs` also waits for every other program's data.

**Test.** `test_start_syncs_keys_settings_and_linked_data_with_their_directories`. The finder's script, with ext4 on loop devices, passes in all
three variants.

**Cost.** 13.5 ms per `up` of four nodes, plus the writeback of a fresh copy.
