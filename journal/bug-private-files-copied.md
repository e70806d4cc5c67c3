# Secrets reached the results

**Found by** a model's independent test of the inputs.

**Symptom.** A token of mode 0600 that `argv` named, and `.env` beside a private script or in a listed directory, were copied into
`advisors/`. A value that a case set as `advisor.argv.3` was in the report, the tables and the experiment's id.

**Cause.** Three paths into the copy skipped the check of the mode, one of them on purpose for a umask of 077. The redaction compared a
parameter's key with `advisor.argv` only.

**Fix.** The tree lister always omits private entries. Only the entry script and a file that `files` names are exempt, and an argument
that names another private file is refused. `is_argv_key` covers the array and its entries in ids, labels and tables.

**Rejected.** Keeping the exception for modules that a private script imports: `import credentials` looks like `import helper`.

**Test.** `tests/pinning/test_modules.py`, `test_no_value_in_argv_reaches_the_page_or_the_tables`.
**Cost.** Under a umask of 077, modules must be listed or made readable; a warning names each.

**Later finds**, by a model's independent test of these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| `./advisor -e credentials.sh` copied the private file, and `node --flag advisor.js` refused its own. | The script was the first argument with a source suffix, before any long option. | It is the first file after an interpreter, unless `-m` or `-c` precedes it. |
| A private module that a plug-in imported was in the report. | Embedding never checked the mode. | It is refused unless it is a target. |
| Sweeping an empty table put unswept options in ids and the report. | The parameter was read from the merged table. | A table keeps its swept value. |

**Test.** The end of `test_modules.py`, `test_private_module_is_embedded_only_if_it_is_a_target`, `test_swept_empty_table_reveals_no_unswept_option`.
