# An earlier release started fenced nodes

**Found by** a model's independent test of upgrades, as a lead.

**Symptom.** `down --fence` on a cluster that this release had never started left it readable for 0.2.0, which knows no fence. After a
downgrade, or from an old restart script, its nodes could commit after copies that `recover` counts as current.

**Cause.** Only `up` upgraded the directory.

**Fix.** `down --fence` upgrades it first. `up` and `gact node` of 99cec7e, 66a7e1c and c901cd1 then exit with 4. The upgrade gives data of
99cec7e its signing records, so a fence no longer stores rounds.

**Test.** `test_fence_stores_a_format_version_that_earlier_releases_refuse`.

**Cost.** One more synced file at the first fence, after which there is no downgrade.
