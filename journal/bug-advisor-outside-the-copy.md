# `up --set advisor.target=...` reported an existing file as missing

**Found by** a model's independent test of the operator's tools.

**Symptom.** A target outside the cluster's copy of its advisor gave exit status 3, a `FileNotFoundError` and advice about the sandbox.

**Cause.** The stored `advisor.directory` is the copy. `up` tried the advisor there before it compared the settings with the copy.

**Fix.** The comparison comes first. It exits with 2, names the copy and the file, and says to set `advisor.directory`.

**Rejected.** Switching to the working directory: the stored `advisor.files` and options would silently name other files.

**Test.** `tests/cli/test_cluster_advisor_change.py`. **Cost.** An `up` that changes the advisor hashes its copy once more.
