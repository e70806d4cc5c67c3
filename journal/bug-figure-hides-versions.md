# The policy figure did not report mixed versions

Suspected by a model's review, and reproduced by the model that fixed it.

- **Symptom.** With results of 0.2.0 and 0.3.0, only the text of `compare --by policy` said so. With a search of another version, nothing did.
- **Cause.** `version_count` omitted searches, and was not passed to the figure.
- **Fix.** It includes the version in each search's identity. The SVG has a notice, and the CSV a last column `version_count`.
- **Test.** `test_each_output_reports_the_other_version_of_a_search`
- **Cost.** Reasoned: one more small file is read per search.
