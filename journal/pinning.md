# One model per experiment

## The problem

An advisor's copy held its script, the modules beside it and `files`. A model on `PYTHONPATH`, in an
editable install or in `read_paths` was read in place, so saving it during a campaign mixed two
models under one digest. The copy also held too much: every script beside the advisor, as mode 0644.
And a resumption compared the whole directory, so a new `plot.py` blocked it.

The code is now the package `gact.pinning`. It takes a `Program` (scripts, files, parameters,
variables), and knows nothing of advisors.

## Modules on the search path

| Option | Result |
|---|---|
| Fingerprint them | An edit of any editable project would end a campaign. |
| Copy only those that the advisor names | Misses a class that only a pickle names, as with `torch.load`. |
| Copy all, and mount the copies at the original paths | Not without the sandbox, nor on a host that lacks the install |
| Copy all, put the copies on `PYTHONPATH`, and mount them too | Chosen |

`PYTHONPATH` precedes the standard library and a `.pth` file does not, so a project's module is
omitted if its name is found earlier. The copy keeps the directory layout, because packages open
data relative to `__file__`. A package that an import hook renames cannot be found through
`PYTHONPATH`, so it is fingerprinted. Real installs by setuptools (flat and `src` layouts) and by
Hatchling (exact mode) all imported from the copy.

The first version pinned the versions of editable packages too. That would have refused a host
that has the copy but not the install.

## What stays in place

Sizes and times alone are cheap, but differ between Ray hosts with equal content. Content alone
would be read twice per run. So the fingerprint is of the content, and each host caches it under a
key of every file's size, mtime, ctime and inode. As in Git, a digest is not cached while a further
write could fall into the same timestamp.

For 5.0 GB in 16,853 files (a PyTorch environment and 4 GiB of weights, in the page cache, at a load
of 19 on 32 cores), the first digest took 5.3 s. Each later check took 0.19 to 0.22 s in three
repetitions, so a run pays 0.4 s.

After a run, a changed mtime is refused even if the content has been restored, since the run may
have read the other version. A changed ctime alone is decided by the content: package managers
create hard links, which change it.

Only the versions of directly imported packages are enforced. Enforcing all would end a campaign at
an unrelated `pip install`. A package that is reinstalled with other content under the same version
is not noticed, unless its environment is in `read_paths`.

## Private files

"Not readable by the group or others" fails under a umask of 077, where every module is private.
The directory's mode is no better a signal, because `mkdtemp` makes 0700. The script's own mode is:
if it is private too, the private modules that it names are copied.

## Resumption

Always resuming from the copy would give the old model's verdicts to a user who edited the model and
ran the same command again. Always refusing was the fault. The scan therefore separates the modules
that are named, transitively from the script, from the rest. An edit of the former is refused, and
anything else resumes with a warning. A wrong guess is safe in both directions, because no run ever
uses the edited files.

Matching a copy by its files alone was rejected: in a sweep over `files`, a second checkpoint looks
like a new file. The stored plan says which copy an experiment used. A copy that no result used is
not kept, so a missing module can still be added.

## Seeds

An import hook seeds `random`, `numpy.random` and `torch` after each is executed, so nothing is
imported for it. It is a `sitecustomize` module, which also reaches command advisors. With PyTorch
2.13.0 and an advisor that draws from both libraries, two runs of one seed had different traces
before, and equal ones afterwards, also without the sandbox.

Seeding only the first interpreter misses a model that a Python launcher starts. One seed for all
makes a process per call draw the same value each time. So interpreters are numbered by appending to
a file.

A replicate gets another advisor seed. Otherwise the pairs that confirm a harm would repeat the very
draws for which it was screened.

## Credentials in `argv`

Recognizing names such as `key` and `token` misses `-k VALUE` and URLs. All values are redacted
instead, and command lines that then look equal are numbered. A short hash would tell them apart
across campaigns too, but would help to guess a password. The stored specification keeps the values,
because it must run again.

## Lines beyond the limit

With 4 nodes, only 2 × 8 × 4 = 64 lines per call were decoded, and the rest were counted in
`status.json` alone: 2,560 of 4,000 hints reached the trace. The limit is now at least 1,024, so
such answers are attributed exactly, and further lines count at every node.

## The rules at bfa1273

| Part of the advisor | Treatment | If it changes meanwhile |
|---|---|---|
| The `target`, the files in `argv`, and `files` | Copied | No effect |
| The modules and packages beside a script that its language can import, and the other scripts that they name | Copied | No effect |
| The modules and packages on `PYTHONPATH` and in the interpreter's editable installs | Copied | No effect |
| `read_paths`, `NODE_PATH`, `LD_LIBRARY_PATH`, and installations such as `pip install --target` on `PYTHONPATH` | Content fingerprinted | The run is refused. |
| The installed Python packages that it imports | Version pinned | The run is refused. |
| The interpreter's other packages | Version recorded in `advisor/packages.json` | Not noticed |

Fingerprints and versions are checked before and after each run, on its host, which reads the
content only once. A standing cluster checks them continuously, and its nodes go on without advice
after a change. Search path variables count if they are in `environment`; with `sandbox = false`,
`PYTHONPATH` and `NODE_PATH` always do.

The copy keeps the files' modes. It never contains an output directory, a cluster directory, a
virtual environment or `.git`. A file that only its owner may read is copied only if it is listed,
or if the script is private too and names it. The advisor's working directory is in the copy, where
the same relative paths are valid. An absolute path of a listed file leads to the copy too: in
`argv` and `options`, and inside the sandbox anywhere. An option or an argument that names any other
existing file or non-empty directory is refused, unless it is an absolute path in `read_paths` or an
installation. Without the sandbox, an absolute directory is allowed too, and is not pinned.

A resumed run or campaign continues with its copy, and warns of new, deleted and unrelated files.
It refuses to resume if you edited a listed file, a module whose name the advisor contains, or
something that stays in place.

## The rules at a10a56b5

Versions 1 and 2 keep their digests: they pin no program, and their fingerprints omit results and linked directories.

gact seeds the global generators of `random`, NumPy and PyTorch from `advisor.seed`, or else from the experiment's seed.
`PYTHONHASHSEED` is 0. Seed any other generator from `context.seed`.

gact copies the advisor, its `files`, and the modules beside it, on `PYTHONPATH` and in editable installs, to
`DIR/advisors/DIGEST/`, and runs only that copy, so `gact run DIR/experiment.toml --set seed=2 --output OTHER` runs the
same model. With `sandbox = false`, each run gets a duplicate of the copy, which is discarded with whatever the advisor
wrote there. A run is refused if one of these has changed:

- the copy, or a file below `read_paths`, `NODE_PATH` or `LD_LIBRARY_PATH`. Below `read_paths`, a link to a directory is
  followed, but not into the results below that directory;
- with `sandbox = false`, the original of a listed file, if the code contains its absolute path or its directory's;
- the version of a package that the advisor imports or runs with `-m`, or of one that such a package requires, or the
  files of one that was installed from a directory or a URL;
- an installed program that `argv` or a shell script starts, or the `lib/` beside its own `bin/`.

Interpreters, the system's libraries and other packages may change unnoticed. To accept a change, remove
`advisor.digest`. An option or an argument that names an unlisted file is refused too, and so is an output directory
below `read_paths`.

The copy never contains results, a virtual environment or `.git`. A file that only its owner may read is copied only if
it is `argv[0]`, the advisor's script (the first file that an interpreter is given), or if `files` names that very file.
Under a umask of 077, run `chmod -R g+r` on the modules.

Pass credentials through `environment`. The report omits the values in `argv` and unswept `options`, but other output
files contain them.

A resumption is refused if a variable in `environment` has another value than for the stored advised runs. Exempt are
`HOME`, `TMPDIR`, `XDG_CACHE_HOME`, `PATH`, `PYTHONPATH`, `LD_LIBRARY_PATH`, and names whose last words are `TOKEN`,
`SECRET`, `PASSWORD`, `API_KEY`, `ACCESS_KEY`, `ACCESS_KEY_ID` or `SECRET_KEY`. List any others that cannot affect the
advice in `GACT_IGNORE_VARIABLES`, separated by commas. The output directory has only an HMAC of each value, whose key
is in `$XDG_STATE_HOME/gact/variable-keys/`. A value that only a Ray host has is not compared, nor is an unlisted one
with `sandbox = false`.

The copy's `copy.json` has the digest of each copied file, the fingerprints of what is read in place, and the pinned
packages and programs.
