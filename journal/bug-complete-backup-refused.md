# A complete backup was refused after SIGKILL

**Found by** a model's independent test of recovery.

**Symptom.** With four blocks per snapshot, `recover --restore` refused 10 of 24 backups of killed nodes. It refused none of 8 at the
default interval, and none of 8 after `down`.

**Cause.** A segment was ended before the next had any content, so the files equaled an interrupted copy until the next sync.

**Fix.** The next segment's start marker is synced first, then the end marker, and then the next segment gets a sync marker. Until the end
marker exists, readers ignore the new segment and a start deletes it.

**Failed attempts.** Syncing the start marker right after the end marker would leave the state for two syncs. A sync marker after the end
marker left bytes whose damage nothing reported. The first version did not sync the previous segment at a start, so a kill and then a power
loss could lose records that the start had returned; the test that crashes between every two writes found it.

**Limit.** A torn write, and the empty last segment of an earlier release, still equal a truncated copy.

**Test.** `test_log_has_its_end_after_a_kill_at_each_step_between_segments`.

**Cost.** Two more `fdatasync` calls per segment, one of them without new data. On a busy host, the median switch took 2.1, 5.3 and 5.0 ms,
against 1.3, 5.2 and 3.5 ms.
