# Where the simulator differed from a live run

## Advisor calls came seconds late

With 3 of 16 nodes on disks that add 600 ms to each fsync, advice was in force 0% of the time in the simulator and 81% live. Harmful advice was
therefore `unharmed` at 1.00 times the control's latency, where a live run measured 11.8.

A busy node takes an input as soon as the input arrives, with its own clock in the future, by up to 10 s. Its messages become events at their
proper times, but its reports went to the advisor at once. When a slow node happened to be the report that completed a majority, the call got that
node's future time, and the advisor counted as busy until then. Observations also held reports from the future.

| Option | Why not |
|---|---|
| Queue a busy node's inputs, so that no node runs ahead | Equivalent on separate hosts, but on shared hosts it books cores in another order, and the calibration would have to be repeated. It doubles the events of a leader. |
| Take the majority's time from the sorted reports | An earlier report can still follow, so the kernel would return to Python for each report after the majority. |
| Only delay each report to its time | A node that is 5 s behind has by then evaluated twelve more rounds, without any hint. |
| **Delay each report, and send an early copy if its node runs again first** | Chosen. The copy only fetches the node's hints, with their proper arrival times. |

Advice is now in force 84% of the time in that case. The runs of controls are unchanged, because they have no reports.

One difference remains. A node that runs ahead reads its mailbox before a call that has not started yet can answer. A round's call is due before the
next round can begin, so this needs a call that waits for a busy advisor, or a timeout's call, and it affects only nodes that are behind.

## Every fault and behavior in both runtimes

`benchmarks/sim_against_live_faults.py` has 40 cases on 7 nodes, whose tolerances were committed before its first run. That run, on a busy host, gave
equal verdicts in all 40, call delays within 9 ms and mean latencies within 24%. 35 cases were within every tolerance.

| Case | Figure | Live | Sim | Cause |
|---|---|---|---|---|
| `pause-f` | Advised share | 0.43, 0.45, 0.47 | 0.64 | Two differences in the model, below |
| `slow-leader-f` | Recovery, ms | 554, 606, 576 | 341 | The phase of the round |
| `censor-f` | Recovery, ms | 501, 689, 418 | 316 | The same |
| `bandwidth-f` | Recovery, ms | 450, 283, 562 | 631 | The same |
| `bandwidth-all` | Recovery, ms | 211, 127, 144 | 13 | The same |

A recovery ends at a commit, so one of less than two rounds mostly measures where in a round the fault ended. Live timers fire up to 1 ms late, which
shifts the rounds by 100 ms in 45 s. Over five seeds the simulator's own figure ran from 6 to 751 ms in `slow-leader-f`. The tolerance should have had
an absolute part of one round. It stays as it was fixed, and those cases count as misses.

After a pause, a live node reads one socket after another, so it enters several rounds without their payloads, and it reads no hint until it has
finished. Three such evaluations end its success streak. The simulator replayed the backlog in order of arrival and delivered each hint 2 µs after its
report. It now groups a paused node's input by connection, and sends early copies of reports only after a sync.

A second run, after that change, shared 32 cores with 40 to 70 busy processes, so the live nodes were slower than the modelled ones. All 42 verdicts
were equal, but only 28 cases were within every tolerance. `pause-f` had 0.39, 0.45 and 0.40 against 0.54.

A third run, on the faster simulator, ran all cases at once at a load of 25 to 50. All 42 verdicts were equal, and 32 cases were within every tolerance.

| Cases | Figure | Live | Sim | Cause |
|---|---|---|---|---|
| `crash-f`, `power_loss-f`, `full_disk-f` | Recovery, s; advised share | about 2.0; 0.44 | 1.1; 0.57 | Probably slow restarts on the busy host: they agreed in the first run |
| `bandwidth-f`, `bandwidth-all`, `censor-f`, `packet_loss-all` | Recovery, ms | 125 to 624 | 75 to 614 | The phase of the round |
| `pause-f`, `partition-all`, `selective-send-f` | Advised share | 0.41, 0.32, 0.71 | 0.53, 0.57, 0.82 | Not found |

The causes, and a fourth run, are in [runtime-comparison.md](runtime-comparison.md).

## One node could keep the advisor busy

A timeout's call was due at its first report. One false report per round and an advisor that takes 250 ms delayed every round's call past the
deadline, in both runtimes. Giving round calls priority does not help, because a call cannot be interrupted. A timeout's call is now due at f + 1
reports. Its window of one round interval starts when it is due: if it started at the first report, a faulty node could split the correct nodes'
reports over two windows.

## Local integers

The kernel wrapped at 64 bits, and read outside tables. The alternatives were to raise on every intermediate overflow, which plain integers in a
live node cannot do cheaply, or to be exact. The kernel now checks each operation and leaves the step to Python if the result is undefined or too
large, so one node's overflow costs one Python step. A symbol implements the rest of `int` on its exact value. Only a store of more than 64 bits and
an index outside a table raise, at the same statement in both runtimes.

A symbol is no subclass of `int`: C code such as `range` would then read the value without a record. Its `__class__` makes `isinstance` true
instead. `type(x)` cannot be overridden, and no runtime check can see a module-level counter, so a static test refuses both in all step code.

## The kernel cache

The compiler wrote its result to standard output, after whatever a `sitecustomize.py` had printed, and the checksum covered both. It now has a file of
its own. The key was a hand-kept list of files that lacked the module of `NEVER`. It is now the closure of the module's imports, with the versions
of Python, Numba, llvmlite and NumPy. The compiler no longer inherits `NUMBA_` variables, which change its output.
