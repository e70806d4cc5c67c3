# An overridden entry point was pinned only partly

**Found by** a model's review of the fix in bug-one-digest-two-models.md.

**Symptom.** After `--set advisor.argv`, `advisor.target` or an option on a result, an upgrade of a package that the new
script imports went unnoticed. So did a change in a new program's `lib/`.

**Cause.** Opening a copy read only the words of `argv`, with a smaller analysis of its own.

**Fix.** It runs the analysis of a new pin on the copied files, and adds what that finds. An editable module that the copy
lacks is refused, because the copy cannot gain files.

The test of that refusal showed another bug. A file `lab.pth` or `lab.egg-link` was taken for an installed module `lab`,
which hid the editable one. It was never copied, and an unsandboxed advisor ran its edited original.

**Test.** `test_imports_of_an_overridden_entry_point_are_pinned` and those after it in
tests/advisors/hosting/test_one_model.py.

**Cost.** Opening a copy reads its source files once more. A stored advisor gets a new digest if a package that it
imports optionally has been installed since.
