# Operator commands overwrote each other's work

**Found by** a model's independent test of the operator's tools.

**Symptom.** A second creation, or an `up` without `cluster.json`, replaced a used cluster's keys. A slow `up` wrote back the
previous epoch's `cluster.json`. A delayed `recover` deleted an epoch that had run.

**Cause.** Creation took no lock, the others read before theirs, and both inferred an interruption from a missing file.

**Fix.** Each command locks first; `gact node` holds its node's lock from before it reads. Only a marked creation is resumed, and
only an epoch with `previous.json` but no `membership.json` is replaced. A `cluster.json` that is behind a complete epoch is refused.

**Tests.** `tests/cli/test_cluster_commands.py`. **Cost.** A second command fails while an `up` tries a slow advisor.
