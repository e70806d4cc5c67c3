# Another model ran under the same digest

**Found by** a model's independent test of the inputs.

| Symptom | Cause | Fix |
|---|---|---|
| An unsandboxed learner changed the weights of later experiments. | Runs shared a writable copy that nothing verified. | Such a run gets a duplicate. Every run verifies the copy before and after. |
| With a colon in `--output`, the original module ran. | `PYTHONPATH` cannot quote its separator. | The entry leads through a temporary link. |
| A program on `PATH` or in `build/bin` was rebuilt. | It was taken for an interpreter. | Its content and its private `lib/` are pinned. |
| The package of `python -m` was upgraded, or one imported after a byte-order mark. | Only plain import statements were read. | More forms are read, and requirements are followed. A local package is pinned by its RECORD. |
| A file below `read_paths` changed in a result or behind a link. | Fingerprints skipped both. | They cover both, and the output may not be below `read_paths`. |
| A stored experiment ran after an upgrade. | Opening a copy pinned the current versions anew. | It is refused. |
| A sweep over a module's name copied only the first. | The cache of pins ignored options that are not paths. | Every string is in the key. |

Options above 128 KiB did not fit an environment variable, and now arrive in a file. With `allow_network`, Landlock's scope hides the
host's abstract sockets, so `multiprocessing.Manager` works.

**Rejected.** Only verifying the copy would end a learner's campaign after its first run, and destroy the pinned weights. Pinning
interpreters would refuse every stored experiment after a security update.

**Test.** `tests/advisors/hosting/test_one_model.py`, `tests/pinning/test_fingerprints.py`.
**Cost.** `copy.json` has version 3. An unsandboxed run copies the advisor's files once more.

**Later finds**, by a model's independent test of these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A local package's edited module or retrained `data_files` ran. | Only RECORD's text was hashed, without `../` entries. | The listed files are hashed too. Hashing whole directories was tried first, and included other packages of a namespace. |
| `A=1 mymodel` or `stdbuf mymodel` in a script was not pinned. | Only the first word of a command counted. | Every word that names an installed program counts. |
| A program set with `--set advisor.argv` on a result was not pinned. | Opening a copy reused its list of programs. | The programs in `argv`, and the package of `-m`, are added. |
| Requirements of an extra or of an egg-info package were not pinned. | Only plain `Requires-Dist` lines were read. | `importlib.metadata` reads them, and requested extras are followed. |
| An unsandboxed advisor read a listed file's changed original. | Only a sandbox redirects an absolute path. | An original whose path is in the code is verified too. |
| An upgraded cluster lost an unsandboxed advisor that had written a log. | Before format 3 it ran in the copy. | Such a copy may have added files. |
| A link from `read_paths` to a parent of the output failed every run. | The run changed its own fingerprint. | Results below a link's target are omitted. A link to a result is still followed. |
| A read-only directory left `working-copy` behind, which blocked the next start. | Errors of the removal were ignored. | Directories are made writable first. |
| A context of 51 KB was not in its variable. | `json.dumps` escaped its non-ASCII text. | It is UTF-8 again. |

**Test.** The end of `test_one_model.py`.
**Cost.** A script's word that merely equals the name of an installed program pins that program.
