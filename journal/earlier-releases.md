# Earlier releases end at the point of reading

**Problem.** The checkers judged each run by the rules of its own release. That took 11 feature flags, two
compiled kernels with a second mode, and a copy of the first release's constants. Each new protocol rule would have added a flag,
and only old archives exercised the other branches.

| Option | Result |
|---|---|
| Keep the flags | Every rule exists twice for good. |
| Judge old runs by today's rules | A correct old run fails rules that its nodes did not have. |
| Show the stored verdict, and leave judging to the stored source | Chosen. Each result since 0.2.0 has that source, and 0.1.0 is a known commit. |

**Design.** Reading an earlier manifest drops its protocol constants, and the checkers refuse a manifest without them. So a release that changes
a rule raises the manifest's version, and adds no branch. `gact check` still verifies the digests.

Specifications migrate by one table, whose rows have no version. Every release stores all of its keys, so a missing key was added later.
A standing cluster skips the rows that would keep a later protection off, such as the sandbox and the cost budgets.

**Cost.** `check --set`, `explain` and the rebuilding of a lost verdict need the old release, for which gact prints the command.

**Wrong guess.** The digests were assumed to catch what the checkers had caught. The first release bound only its trace, and a test that
exchanged two arms' client records then passed unnoticed, because `durability` had been what failed. For such runs `check` now compares the
offered and acknowledged counts with the stored verdict. An exchange with equal counts needs the old release's `check`.

## The last branches

A later search found branches on earlier formats in the simulator, the live router, the search, the export, the validity
checker, the report and the load. Each package now has its migrations in `upgrades.py`.

| Earlier data | Now |
|---|---|
| An answer's count of discarded lines | They become copies of its last line, so the export has the same `hint_count` and `hints`. |
| Lines between two answers | They get the call id that today's log stores. |
| A failed promise's replicate, named only in its text | It is parsed once, into `pair_index`. |
| Three flags of the load generator | A subclass rebuilds earlier loads. The checkers never see one. |
| A program's copy of format 1 or 2 | Its rules are in one module, with one call each from opening, checking and starting a copy. |

Two things cannot be converted on reading. A copy's digest depends on the rules of its format, and specifications and
consents name that digest. And whether an epoch of 0.2.0 has two histories shows only when another disk appears, so
`has_single_history` stays in the check of a node's stored blocks and in the recovery.

A comparison of every stored type's fields with 0.3.0's found four formats that had changed under the same version. It also found
that earlier specifications took today's `parallel_verify_speedup`.

## The recovery's tests

The tests of `gact cluster recover` started live clusters only to get disks, and each command started an interpreter. Their nodes now run
in virtual time with the cluster's keys and write real files, and the commands run in the test's process.

| Live tests of standing clusters, summed wall time | Before | After |
|---|---|---|
| `test_cluster_restore.py` | 678 s | 285 s |
| All of them | 2,511 s | 1,612 s |

Each figure is one run on a shared 32-core host, at a load of 15 to 45. The scripted tests take about a second each. The slowest live test
takes 82 s, so `make test` distributes these tests singly instead of by file.

## The rules at a10a56b5

Results of 0.1.0 bind only the trace, and hold no observations.
