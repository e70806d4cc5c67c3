# An edited result ran its plug-in without consent

**Found by** a model's independent review of the changes.

**Symptom.** With `plugins.sources` removed from `experiment.toml` and the plug-in's file beside it, `gact run` ran the file and stored
the consent. Adding one's own plug-in with `--set` did the same to the author's. An unsandboxed advisor started before the refusal.

**Cause.** Reading a plug-in from disk counted as the user's choice, whoever had named it.

**Fix.** There is no automatic consent for a target that a result names, for a file inside a result, or for embedded targets that are
read again. Consent is checked before an advisor starts. A file that was taken out of its result is an ordinary experiment file.

**Test.** `test_plugin_file_of_a_result_gets_no_consent`. **Cost.** One's own plug-in inside an output directory needs its digest once.
