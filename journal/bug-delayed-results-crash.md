# The simulator crashed on read results that were long in transit

**Found by** a model's independent check of client histories.

**Symptom.** With a thin incoming link and many gets, `gact run --runtime sim` ended with a traceback.

**Cause.** A proof of one block's results shared its table with the state. After 32 blocks the simulator replaced that
table's values in place by a reference to a file, while the message was still queued, and the client's kernel needs bytes.

**Fix.** Results are no longer moved to files, because [large ones are references](bug-retained-read-results.md). No table
is changed in place, and a proof always has its own bytes. Snapshots are still replaced in place, but a chunk's response
holds the chunk and not the snapshot.

**Cost.** None. Read-heavy simulations need no temporary files.

**Test.** `test_read_results_may_be_in_transit_for_many_blocks`.
