# `recover --restore` silently skipped hosts that had not started the latest epoch

**Found by** a model's independent test of the operator's tools, as a lead. The fixing model reproduced it.

**Symptom.** Hosts refused an epoch from outdated copies, which one host had started. `--restore` of a directory with all hosts' copies restored
that outdated epoch again.

**Cause.** Of a copied cluster directory, only the epoch in its `cluster.json` is read. A copy without such data was refused only if it was named alone.

**Fix.** A copy that has only earlier epochs' data is refused wherever it is, and the message names that data.

**Test.** `test_restore_does_not_skip_a_host_whose_data_is_of_an_earlier_epoch`.

**Cost.** One directory listing per earlier epoch of such a copy. Beside a late host's copy, the others must be named one by one.
