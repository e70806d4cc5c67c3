# The duration of `make test`

**Problem.** CI took 17.5 minutes on 32 idle cores, against a target of 15.

**Wrong guesses.** The model checks were thought to be a serial tail, but the longest takes about two CPU-minutes. Numba was
thought to compile in each worker, but the kernels have one locked cache.

**Cause.** `make install` passed `--no-compile`, and CI's environment sets `PYTHONDONTWRITEBYTECODE`. So every process compiled
all of its imports, and every worker rewrote all tests' assertions.

| CPU seconds, on a loaded host | Without bytecode | With it |
|---|---|---|
| `gact check` of a 5-s run | 2.6 | 1.4 |
| One worker's collection, which happens in three phases | 16.7 | 4.8 |

| Option | Result |
|---|---|
| Unset the variable for the tests | Not tried: a cache misses a rewrite of a module within one second and at the same size. A sandboxed advisor still could not write. |
| Let pip compile | It uses one core, and skips the editable sources. |
| `compileall` after the installation, and one collection beside the linters | Chosen. It costs 28 CPU-s, on all cores. |

At e46c3b79, on a loaded host, the two live phases took 207 and 67 s. They had taken about 300 and 150 s on an idle one. The first
phase of that run lacked cores for ten of its 15 minutes, so it measures nothing.
