# The runs of a live campaign collided on `live.base_port`

Found by a model's independent test of the campaigns.

**Symptom.** Every experiment failed with a port in use.

**Cause.** The scheduler started live runs by cores and memory alone.

**Fix.** Two live runs do not overlap if their ranges do, or if only one has automatic ports.

**Test.** `tests/campaign/test_scheduler.py`

**Cost.** Such runs are sequential.
