# Confining the advisor

## Problem

The advisor is the untrusted party, yet it ran with the user's permissions. It could read node keys
and the environment and write the traces, and a print loop wrote 1.9 GB in 6 s. Confinement had to
need no root and no set-up step.

## Options

The last one was built first. bubblewrap was judged by what it can express.

| Option | Result |
|---|---|
| bubblewrap | The least code, but not installed by default. The wheel on PyPI is a third party's build, which is a poor security boundary. |
| Landlock and seccomp alone | Needs no namespaces. Landlock does not cover `chmod`, scratch space has no hard limit, and hiding Unix sockets by seccomp denies all of them, which `multiprocessing` needs. |
| Namespaces from util-linux, a root of read-only bind mounts, then Landlock and seccomp | Chosen. Unmounted paths and sockets do not exist, a tmpfs bounds the scratch space, and the PID namespace hides processes and ends descendants. |

Requiring all three refused Ubuntu 24.04 without root, default Docker and RHEL 8. The last two options are therefore both built now,
and a probe selects them. The probe also mounts, because Ubuntu permits the namespace and then denies its capabilities.

| Missing | Gap | Closed by |
|---|---|---|
| Namespaces | Signals, `prlimit` and scheduling calls on other processes; `chmod`, times and attributes; truncation before Landlock's third version; System V objects; sockets | Seccomp. It cannot tell the advisor's own processes and files from others, so it denies these calls for all. |
| Namespaces | The scratch space has no tmpfs | The supervisor sums its files, and `RLIMIT_FSIZE` bounds each. |
| Landlock | The new root and the mounts below a bound directory were writable | Each is remounted read-only. |

Landlock's sixth version could confine signals to the advisor's own processes. It was left out: the Python library lacks it, it needs
Linux 6.12, and `multiprocessing`, which would profit, also needs `/dev/shm`. Making `chmod` a silent no-op would keep `shutil.copy` working,
but would report a change that did not happen.

The tests remove a facility by a failing `unshare` or a mock. No Ubuntu, Docker or RHEL machine was tried.

## Measurements

A minimal Python command advisor, three alternating runs on a shared 32-core machine:

| | Confined | `sandbox = false` |
|---|---|---|
| Start | 0.21 to 0.23 s | 0.20 to 0.21 s |
| Median call | 0.15 to 0.19 ms | 0.18 to 0.23 ms |

A print loop of 6 s leaves 8.4 MB. The test advisor succeeds in all 12 of its actions when it is
unconfined, and only in writing scratch space when it is confined, as root and as `nobody`.
PyTorch 2.13 with a `DataLoader` of two workers and scikit-learn with `n_jobs=2` ran from another
virtual environment, in sim and live. So did, in sim, Node.js from a private prefix, a pyenv shim,
a shell script and a C program.

## Decisions inside the design

- An interpreter's paths are found by reading links, `#!` lines and `.pth` files. Asking it for
  `sys.path` would run its code unconfined. The cost: an interpreter that only a shell script's
  text names is not found, which is why `read_paths` exists.
- The first version exposed each subdirectory of an editable project that had a `.py` file. That
  would expose `results/` as soon as it held a plotting script, so only packages are exposed.
- The first version copied every file in `argv[1:]`, and so would have copied the interpreter of
  `env /path/bin/python model.py` away from its libraries.
- `RLIMIT_DATA` fails a large allocation at once, but misses shared mappings and sums over
  processes. The supervisor therefore also adds up resident sizes every 50 ms. A cgroup would be
  exact, but an unprivileged user cannot count on having one.
- The scratch directory is not `/tmp`. Results can be under `/tmp`, and a write there should fail
  instead of appearing to succeed.

## The rules at a10a56b5

The advisor can read only its copy, its interpreter's installation, the system's programs and libraries, and
`read_paths`. It can write only to `$TMPDIR`, which is also its `$HOME` and is discarded. It has at most 256 processes,
no GPU without `gpu_count`, and no network without `allow_network`. It inherits only `PATH` and `PYENV_VERSION`, and
`OMP_NUM_THREADS` is 1. The keys `max_memory_bytes`, `max_scratch_bytes` and `max_log_bytes` limit its resources. If a
shell script starts an interpreter from another environment, add that environment to `read_paths`.

Live, the nodes need the same cores. An advisor with more than two runnable threads per core, or over 4,096 threads,
keeps only the idle time of half of the cores. One that runs on more than half of them in more than two process sessions
(`setsid`) is ended.

The sandbox needs libseccomp, and either Landlock (Linux 5.13) or unprivileged user namespaces, with util-linux's
`unshare`, `setpriv` and `mount`. Without user namespaces, as in default Docker, the advisor can see that other files
and processes exist, must open copied files by relative paths, and cannot use signals, `/dev/shm`, Unix sockets or
`multiprocessing` pools, nor set a file's mode or times, as `shutil.copy` does. Its scratch space and process count are
then only checked every 50 ms. With `allow_network`, Unix sockets need Landlock and Linux 6.12. Readable directories are
mounted as overlays, which disconnect the host's sockets and named pipes. If the kernel refuses one, as before Linux
5.11 or for a directory with mounts below it, the advisor gets no Unix sockets, and only Landlock stops writes to a
named pipe. With `sandbox = false`, it has all your permissions and no memory limit.

An advisor in someone else's result that has `sandbox = false`, `allow_network` or `gpu_count` runs only with your
consent, or if you confine it with `--set`. So does one whose program, options or permissions were edited in your own
result; pass such changes with `--set` instead. A standing cluster that was created by someone else or on another host
starts without such an advisor, and `up` prints the digest that admits it. So does your own cluster in a later `up` if
gact could not store your consent in `$XDG_STATE_HOME`.
