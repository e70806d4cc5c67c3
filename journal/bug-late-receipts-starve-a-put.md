# One faulty node starved a large put

**Found by** a model's independent test of the core.

**Symptom.** One of four nodes read each upload slowly, discarded it and timed its receipt. A put of 1 MB had no answer after 322 s.

**Cause.** An advancing upload blocked all others, and its late receipt paused uploads until that node led again. Nothing recorded that
the node had had its turn. The receipt of a long obsolete upload could start such a pause too.

**Fix.** If the session's head has not moved for 20 s since an upload to a node, further uploads to that node block no other, supersede
no copy and cause no pause. Nor does an obsolete upload's receipt.

**Rejected.** Refusing to send a node the same request twice: a faulty node can grant each open request in turn, and a restarted one needs it.

**Test.** `test_node_that_discards_each_upload_and_times_its_receipt_does_not_starve_a_put`.

**Cost.** None without a wait of 20 s. After it, a slow link may carry two uploads at once.
