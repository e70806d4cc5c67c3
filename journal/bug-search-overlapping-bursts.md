# A search failed on overlapping bursts

Found by a model's independent test of the verdicts.

**Symptom.** A trial's manifest could not be decoded.

**Cause.** Shortening merged overlapping bursts into one, whose multiplier exceeded the limit of 1,000.

**Fix.** The product is split over several bursts. A shortened scenario that exceeds any other limit is not used.

**Test.** `tests/search/test_shortening.py`

**Cost.** None.
