# A restarted host rejected its correct peers' time zeros, and repeated past fault windows

**Found by** a model's independent test of the lab. The fix of `bug-false-time-zero.md` caused it.

**Symptom.** Four hosts started at once, so their time zeros differed by 0.7 s. A restart of the latest moved its time zero by 39 s. Its
node was partitioned again, and in a rolling restart a put took 21 s.

**Cause.** A time before the host's previous one needed more than f answers with the same nanosecond. Without any, `up` took the present.

**Fix.** Such a time needs more than f answers that are at least as early, so it is no earlier than a correct node's. If peers answer but
no time counts, the previous one remains.

**Test.** The last three cases of `test_one_answer_stays_between_the_previous_start_and_now`. **Cost.** None: the messages are the same.
