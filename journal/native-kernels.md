# Compiled kernels without Numba at run time

## Problem

A block's execution was some 150 NumPy calls, each a pass over a column, and cost about 10 times its
lower bound (`state-machine.md`). The load's sampling and the validity model had the same form. Numba
can fuse such passes, but the store also runs in every live node, which has a budget of 100 MB.

## Options

| A process with | Resident memory | Start-up |
|---|---|---|
| NumPy only | 29 MB | 0.14 s |
| Numba, and one call from its cache | 159 MB | 0.84 s |
| llvmlite, and cached object code | 70 MB | 0.18 s |

A second measurement, of the increase only and four times each, gave 135 to 139 MB and 0.67 to 0.89 s
for Numba, and 54 MB and 0.03 to 0.05 s for the store's object code.

## Decision

`gact.native` runs Numba in a subprocess, caches the object code, loads it with llvmlite and calls it
through ctypes. The cache key covers the sources, the llvmlite version and the CPU's features. A file
has a checksum, and a lock makes concurrent processes wait for one compilation. The simulator's
kernel uses the same loader.

The costs of this design are:

- The first use compiles: see the last section.
- A call costs about 1 µs.
- A kernel cannot allocate, raise or check bounds. Its caller validates the columns and reserves
  memory, and a kernel that lacks space returns a cursor from which it resumes.

## Each change's gain

Figures are ms per default block in a simulation of 4 nodes. They are single runs on a shared 32-core
VM with a load average of about 20, where repeats differ by about 25%.

| Compiled | Before | After |
|---|---|---|
| `State.execute` | 2.25, 1.94 | 1.32, 1.05 |
| Cutting arrivals into runs | 0.21 | 0.05 |
| Drawing a chunk's keys and lengths | 0.37 | 0.20 |
| The `validity` check, which also uses the previous two | 2.0 | 1.1 |
| Reading the clients' outcomes | 0.10 | 0.04 |

The generated load equals that of `99cec7e` on 150 load shapes. The store and the validity model
remain separate implementations, and share only the memory intrinsics.

`python -m benchmarks.state_machine` gives, in µs per block for three repeats:

| Workload | NumPy table, from `state-machine.md` | Compiled table | Lower bound |
|---|---|---|---|
| Default | 696, 672, 1141 | 342, 486, 321 | 122, 185, 124 |
| `--cold` | 1509, 997, 1305 | 731, 727, 665 | 508, 326, 301 |
| `--mixed-sizes` | 1626, 1493, 1632 | 693, 695, 704 | |
| 5 million keys, Zipf 0.5 | 3367, 3020, 2807 | 2695, 1030, 1157 | 2759, 489, 2557 |
| 8 commands | 155, 146, 148 | 32, 32, 36 | 6, 7, 3 |

The two table columns were not measured at the same time. A dict took 18 µs for 8 commands. The
remaining 14 µs do not justify a second table, so the dict was deleted.

## The cost of a call

With the command path in kernels, a round makes about 110 calls in a LAN and 330 in a WAN. ctypes took
0.7 µs per array, because `from_buffer` builds two objects, and 0.2 µs per integer.

Reading the data pointer from NumPy's object would be fastest, but depends on its layout and checks
nothing. The compiler instead emits a `METH_FASTCALL` function on CPython's stable ABI, which asks each
array for a writable, contiguous buffer. A call with two arrays and three integers fell from 1.1 to
0.2 µs, and a round by 0.6 ms in a LAN and 1.4 ms in a WAN (`request-tables.md`).

## No gain

Probing by a key's low bits first, and compiling the choice of command sizes, each gained nothing
beyond the noise. `command-path.md` has the later attempts.

## The time to compile

At `bfa1273` the simulator's kernel took 50 CPU-seconds, and a first run waited for it however many cores it had. Numba optimizes each function and emits
its machine code, and does both again for every caller that inlines it. Each row is one run on a busy machine, in CPU-seconds for that kernel, with the rows above it applied.

| Change | Before | After |
|---|---|---|
| `Arrays` is one address, and not a tuple that becomes 250 parameters | 55.6 | 38.6 |
| `NUMBA_OPT=0`, and one optimization at the end; replaced by the next row | 38.6 | 33.6 |
| Numba only links its IR into one module, which is optimized and emitted once; no garbage collection; no C wrappers for inlined functions | 33.6 | 18.5 |
| One version of each function, whatever the widths and keywords of its arguments | 15.3 | 12.6 |

Timed together, the simulator's kernel fell from 50 to 12 s and from 741 to 38 kB, and all 17 modules from 105 to 48 s.

The single pass no longer removes the index check of a loop over a tuple, so such a loop does not compile; a second pass did not remove it either.
Each module still spends about 0.75 s on importing Numba. One process for all modules would save those 12 s, and was not built.
