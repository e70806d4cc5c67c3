# A search gave plug-in checkers another trial's spec

**Found by** a model's independent test of the guard and the verdict.

**Symptom.** A checker that reads `evidence.spec.advisor` failed in `gact search`, and passed on each file in `violations/`.

**Cause.** All forks of a simulation kept the first advisor's spec in their manifests.

**Fix.** Each fork is measured with its own spec. With a plug-in checker, advisors with equal answers are checked separately.

**Test.** `test_checker_gets_the_spec_of_each_fork`

**Cost.** One more check per trial that shares its whole run with another, only with a plug-in checker.
