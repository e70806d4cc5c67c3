# A client's value was read as a log record

**Found by** a model's independent test of earlier leads.

**Symptom.** A client stored values that repeat the frame of a safety record with round 2^31. After a restart, two of
four nodes had that round in their signing records, and the cluster halted.

**Cause.** Segment files are reused without being erased. Zero padding normally ends the log, but none follows a log
that ends on a 4,096-byte boundary. The scan went on into the old bytes, and a checksum without a key can be computed by
anyone.

**Fix.** A segment starts with a `StartMarker`, which holds the disk's private nonce and the segment's index. Every
later checksum is hashed again with a key from those two. Node data is version 4. An earlier segment starts with a sync
marker, and is read and continued without a key: recovery truncates it, so no old bytes follow what is appended.

**Rejected.** Always writing a block of padding fails at a power loss between two blocks. A secret prefix before each
frame fails when the prefix ends a block. A key from the genesis file alone would make every segment unreadable once
that file is damaged.

**Limit.** The first start after the upgrade still reads the earlier release's last segment by the earlier rule.

**Elsewhere.** Checkpoints and the genesis file replace a truncated temporary file, the signing record has two fixed
slots, and trace journals are never reused.

**Test.** `tests/storage/test_stale_bytes.py`.

**Cost.** A format version, and one copy of each frame with one 12-byte hash. Simulated nodes still share their frames.
