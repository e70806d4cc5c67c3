# An edited result ran its plug-in without consent

**Found by** a model's independent review of the changes.

**Symptom.** With `plugins.sources` removed from `experiment.toml` and the plug-in's file beside it, `gact run` ran the file and stored
the consent. Adding one's own plug-in with `--set` did the same to the author's. An unsandboxed advisor started before the refusal.

**Cause.** Reading a plug-in from disk counted as the user's choice, whoever had named it.

**Fix.** There is no automatic consent for a target that a result names, for a file inside a result, or for embedded targets that are
read again. Consent is checked before an advisor starts. A file that was taken out of its result is an ordinary experiment file.

**Test.** `test_plugin_file_of_a_result_gets_no_consent`. **Cost.** One's own plug-in inside an output directory needs its digest once.

**Later finds**, by a model's independent test of these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A search without its `.lock` ran its author's plug-in. | Only the hidden file marked it as a result. | Its other files do too. |
| `search.ranges`, or a campaign file, in a result could name a plug-in outside it. | Their values counted as the user's overrides. | They get no consent. |
| A result with `sandbox = false` or `allow_network` ran its advisor. | Only plug-ins needed consent. | Loading it needs consent to its `[advisor]` table and digest, which copying an advisor stores. |

**Rejected.** A check at the advisor's start would stop workers, and clusters that were copied to other hosts or upgraded.

**Test.** `tests/advisors/hosting/test_consent.py`, `test_search_result_without_its_lock_grants_no_consent`.
**Cost.** One's own such result from 0.2.0, or from another host, needs its digest once. For standing clusters, see bug-cluster-advisor-consent.md.
