# Three valid seeds cleared any number of inconclusive ones

**Found by** a model's reading of the campaign analysis.

**Symptom.** A finding was `unharmed` although the advisor had failed, or a host was saturated, in seven of ten seeds.

**Cause.** Once three seeds could be pooled, every `inconclusive` was dropped, also that of the experiments outside the pool.

**Fix.** Pooling settles only the experiments whose measurements it includes. The others keep their status.

**Not chosen.** Requiring a majority of valid seeds. The advice can be what invalidates a seed, so the valid ones are a
biased sample at any share.

**Test.** `test_valid_seeds_do_not_clear_an_unpooled_seed`.

**Cost.** One invalid seed makes a finding without harm `inconclusive`. No `harmed` changes.
`benchmarks/pooled_findings.py` was not run again.
