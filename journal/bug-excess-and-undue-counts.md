# Counts omitted excess hints, and included requests that were never due

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** A flood had 62,000 rejected rows in `gact trace`, and a `rejected_hint_count` of 992. Without a drain, the export's last step
had 164 offered commands, and the environment's 72.

**Cause.** The counts skipped packed records. The export clipped due times to the run's end.

**Fix.** Excess hints count as rejected by `rate`; the export assigns them to the latest call before their evaluation's last hint. Due times
are not clipped.

**Test.** `tests/checks/test_counts.py`

**Cost.** None.
