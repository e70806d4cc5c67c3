# `up --spec` with an unchanged file started no node while the advisor failed

**Found by** a model's independent test of the operator's tools.

**Symptom.** A restart with the command that had created the cluster exited with 3 if the advisor's `setup` raised or hung.

**Cause.** Only a changed advisor needs a trial. But the file names the original directory, and the stored settings name the copy and its
digest, so an external advisor always counted as changed.

**Fix.** If the files have the stored digest, the comparison uses the specification of their copy. Edited files and keys still get a trial.

**Test.** `test_specification_of_the_stored_advisor_needs_no_trial`.

**Cost.** Reasoned: `up --spec` hashes the advisor's files once more.
