# `recover --from` took old backups of whole hosts for current copies

**Found by** a model's independent test of the operator's tools. The fixing model found the variants by reading the code.

**Symptom.** Three of four hosts were backed up, acknowledged a put and were lost. `recover --from BACKUPS` on the fourth counted four
intact disks, and dropped the put without `--accept-data-loss`. Variants: the backups beside fenced copies of the empty replacement
hosts; one host that had lost its signing records; old data of 99cec7e beside a fresh fence.

**Cause.** Fences were required only once one existed, so that 0.2.0's steps kept working. A fence also vouched for any copy of its
node, whatever the fenced host had held.

**Fix.** One rule: data is intact only if it is not behind a signing record that is known to be the node's last. That is a record beside a
fence or, while nothing is fenced, one of the recovering host's own nodes. A node with a lost disk writes no record, so a replacement's fence
vouches for nothing. For a release without records, `down --fence` first writes one with the data's rounds. Other copies still contribute their blocks.

**Missed at first.** 0.2.0 did write a record, without votes, for an empty replacement. A model's independent test of this fix lost a put through it,
in `recover` and in a plain `up`. A record now vouches for no data that is more than four votes ahead of it, and the upgrade from 99cec7e writes
the data's rounds (`test_record_without_a_vote_does_not_make_restored_data_intact`).

**Rejected.** Comparing the times of plain `down` commands: in the symptom, all four are equal. Files' times: an old backup may have been
copied a moment ago. Asking the hosts: no process of gact runs on them.

**Limit.** A backup that is put in a host's place, and then fenced or recovered in, is bug-whole-directory-rollback.md.
The summary therefore stays conditional whenever it has read a copy.

**Tests.** `test_recovery_counts_no_backup_of_a_host_that_was_not_fenced`, `test_fence_of_the_first_release_exposes_older_data`,
`test_own_signing_records_show_without_a_fence_that_a_copy_is_current`. The audit and three tests followed 0.2.0's steps on several hosts, and now fence.

**Cost.** Those steps exit with 2 and name `down --fence`, unless one host has a quorum of disks. A halted cluster needed
`--accept-data-loss` already, and with it they work as before.
