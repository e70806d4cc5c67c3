# A rebuilt control kept the summary of its repetition

Found by a model's independent test of the tools.

**Symptom.** A control was rebuilt, and later its manifest was damaged. After the next resumption, `gact check` failed for good.

**Cause.** The rebuilt run got its original manifest, but its summary, which is the manifest's backup, had the repetition's wall times.

**Fix.** The summary is updated with the manifest.

**Test.** `test_manifest_of_a_rebuilt_control_can_be_restored` in `tests/campaign/test_resumption.py`

**Cost.** A rebuilt run is hashed once more.
