# Plug-ins failed on shortened replicate pairs

**Found by** a model's independent test of the research tools.

**Symptom.** A checker that expects an acknowledgement after each fault failed in both arms. A metric that reads the first fault raised
an exception, so a harmed experiment had no verdict.

**Cause.** If only an early phase differed, the pairs ended before the later faults, and the plug-ins still ran on them.

**Fix.** With a plug-in checker or metric, each pair has the full duration. Stored shortened pairs are read as before.

**Test.** `test_pair_is_full_if_a_plugin_reads_its_evidence`

**Cost.** Such pairs take as long as the first one (reasoned).
