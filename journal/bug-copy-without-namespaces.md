# `shutil.copy` fails in the scratch directory without user namespaces (open)

**Found by** a model's independent test of the operator's tools, with [another bug](bug-node-without-namespaces.md).

**Symptom.** With Landlock alone, `shutil.copy` between two files of the advisor's `$TMPDIR` raises `PermissionError`.
`shutil.copyfile` works.

**Cause.** It ends with `chmod`. Landlock does not restrict that call, and a seccomp filter cannot read its path, so the filter
refuses it everywhere.

**Fix.** None. Permitting `chmod` was tried: the copy succeeds, and `test_advisor_can_use_only_what_is_allowed` shows that the advisor
then changes the mode of the evidence. `fchmod` alone would reach every readable file of the user, and `shutil.copy` does not use it.
A silent no-op would leave a copied program without its execute bit. A supervisor that executes the call for the advisor, through
seccomp's notifications, would be new security-critical code that resolves the advisor's paths; it was not attempted.

**Test.** `test_advisor_can_copy_a_file_with_its_mode_in_the_scratch_directory` is expected to fail without namespaces.
