# Plug-ins of 0.3.0 failed, after their cluster had been converted

**Found by** a model that tested the upgrades of 0.4.0.

**Symptom.** The guide lets a plug-in copy or subclass the built-in rules and baseline. Such plug-ins of 0.3.0 could not be
loaded. `up` had converted `cluster.json` by then, so neither release started the cluster.

**Causes.**

- `VIEW_ROUND_COUNT`, which both built-in modules imported, was gone, and `WindowLimits` had a new required field. A comparison of the
  modules showed a third break: `BaselineState.is_first_round` had another name.
- `up` converted the directory before any process had built the policy.

**Fix.** The constant, a default for the field and the state's attribute are back. A cluster embeds its plug-ins, so they are stored
data, and no upgrade step can reach them. Clusters that 0.4.0 has converted start too.

Before it changes any file, a start now builds the policy, and gives a node with the plug-ins its first step in memory. The host's
limits are checked before the conversion too.

**Not built.** A plug-in that loads, and raises only at a later evaluation, still fails after the conversion. Invented facts could refuse a
sound plug-in, and a simulation needs a minute to compile on a new installation. `up --set` can replace such a plug-in.

**Tests.** `tests/compatibility/test_plugins.py`. Its fixture has whole copies of both modules, so it fails if any name that they
use disappears.
