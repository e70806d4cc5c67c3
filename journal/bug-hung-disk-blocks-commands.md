# One hung volume blocked `status`, a later `up` and a fence

**Found by** a model that tested the operator's tools of 0.4.0 with a FUSE mount that never answers, and with a frozen ext4 volume.

**Symptom.** `status` printed nothing. A node that was blocked in a write outlasted SIGKILL, and after its disk had been exchanged, `up` started no
node. `down --fence` wrote no fence.

**Cause.** The commands read each node's volume in their own thread, and a process that remained ended them at once.
We had [covered the start's sync](bug-failed-disk-blocks-start.md), and wrongly took that for the only access.

**Fix.** A disk's status is read in a thread, and is `unresponsive` after 10 s. No second read starts while one blocks, so scrapes of the metrics leak no threads.
`up` reports a process that remains, and starts the other nodes. A fence is written in spite of one: with SIGKILL pending, it never signs again.

**Not fixed.** `recover` reads every disk, and waits for a hung one until it is unmounted. If the kernel blocks a thread uninterruptibly, `up` and `status` do their work and
print their result, but their process cannot end until the volume answers. A child process instead of a thread would avoid that.

**Tests.** `test_status_names_a_hung_disk` and `test_process_that_outlasts_sigkill_blocks_neither_a_start_nor_a_fence`.
