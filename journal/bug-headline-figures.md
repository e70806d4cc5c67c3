# The README and the manual overstated three results

**Found by** a model's independent comparison of the documents with the stored records.

**Symptom.** The live p99 latency of 1.4 s left out the restart; `benchmarks/scale/records/all-restarted-30-minutes.json` has 1,925 ms.
That run was never replayed, although "all promises were checked". The bound of 5% holds for pooled means, and one seed reached 6.6%.

**Cause.** The summary took a steady period's figure for the run's, and dropped the qualifiers.

**Fix.** The documents give the run's figure and the qualifiers. `test_live_headline_is_the_recorded_figure` compares the first with its record.

**Cost.** None.
