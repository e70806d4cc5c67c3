# An added replay was lost if the control had been repeated

Found by a model's independent test of the resumption.

**Symptom.** The verdict kept `replay: not_checked`, and the campaign exited with 0, even if the replay had failed.

**Cause.** The verdict job stored the replay through a recheck, which keeps such a verdict unchanged.

**Fix.** The job then stores it as `gact replay` does.

**Test.** `test_added_replay_reaches_a_verdict_whose_control_was_repeated`

**Cost.** None.
