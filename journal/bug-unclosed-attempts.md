# Attempts that waited for storage were never closed

Found by an intermittent failure of the supervisor's test.

**Symptom.** At the end of a campaign, a started execution had not been closed. Its staged files stayed until the runner
deleted the staging directory.

**Cause.** The storage thread closes an execution, and the shutdown cancelled the calls that had not started.

**Fix.** The supervisor cancels those calls itself, and closes their executions.

**Test.** `tests/campaign/test_supervisor.py`

**Cost.** None.
