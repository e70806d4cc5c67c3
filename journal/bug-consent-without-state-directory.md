# One's own unconfined advisor did not start without a writable state directory

**Found by** a model's independent test of the advisor host.

**Symptom.** `gact cluster up --spec` ran in baseline mode, and said that the advisor was not from the user's own files.

**Cause.** Consent was only stored, and a failure to store it was ignored.

**Fix.** After such a failure it is passed to child processes in the environment.

**Test.** `test_own_advisor_starts_without_a_writable_state_directory`.

**Cost.** A later `up` has no record of the consent, and needs the variable that its warning names. A record in the
cluster directory could be forged.
