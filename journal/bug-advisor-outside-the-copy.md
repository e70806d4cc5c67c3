# `up --set advisor.target=...` reported an existing file as missing

**Found by** a model's independent test of the operator's tools.

**Symptom.** A target outside the cluster's copy of its advisor gave exit status 3, a `FileNotFoundError` and advice about the sandbox.

**Cause.** The stored `advisor.directory` is the copy. `up` tried the advisor there before it compared the settings with the copy.

**Fix.** The comparison comes first. It exits with 2, names the copy and the file, and says to set `advisor.directory`.

**Rejected.** Switching to the working directory: the stored `advisor.files` and options would silently name other files.

**Test.** `tests/cli/test_cluster_advisor_change.py`. **Cost.** An `up` that changes the advisor hashes its copy once more.

## A command's script

A model's independent test of that fix found the old message for `advisor.argv`, which the comparison omits. It cannot include it: an
argument such as `output.py` need not exist, and a refusal would stop a command that works. So `up` looks for a missing script only after
the trial has failed, and then gives the same error. A script is a program with a slash, or an argument with a source file's suffix.
The same test file covers it. A successful trial costs nothing more.
