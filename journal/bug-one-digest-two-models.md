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
