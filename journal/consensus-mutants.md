# Mutation tests of the safety checks

With `_is_quorum` accepting one signer and five more checks removed, 740 tests still passed. They changed one field of a
signed value at a time, so the signature check hid every other check.

## Options

- **Correctly signed invalid values** (`tests/replication/builders.py`) isolate each check. Where the scheme repeats a check,
  such as membership, the test uses a scheme that accepts every aggregate. Both are in use.
- **mutmut 3.10** runs only the tests that reach the mutated function. It skips module constants and decorated functions.
  cosmic-ray was not tried. The command is `python benchmarks/mutation_tests.py consensus DIRECTORY`.

## Results

The first run had direct tests of the voting rules and the verifier only. A timeout counts as a kill (5 in the second run).

| Module | Mutants, second run | Survivors, first run | Survivors, second run |
|---|---|---|---|
| `safety_rules` | 208 | 0 | 0 |
| `certificates` | 249 | 0 | 0 |
| `storage.signing` | 35 | 4 | 0 |
| `restart` | 179 | 28 | 15 |
| `restart_poll` | 239 | 29 | 8 |
| `accumulator` | 184 | 44 | 13 |
| `block_tree` | 165 | 18 | 5 |
| `blocks` | 309 | 53 | 39 |
| `schedule` | 128 | 22 | 3 |
| Total | 1,696 | 198 | 83 |

The scenario tests seemed to cover the other modules, and did not. These mutants survived the first run: a poll result with a
malformed path is accepted; a node without its disk reports that it has caught up; a banned sender's share is reported as
counted; a replaced share counts twice; every size limit of a run is skipped; the signing record ignores `voted_round`.

## The remaining survivors

| Count | Mutants | Why they survive |
|---|---|---|
| 15 | 2 for 1 in a flag, `None` for `False` or 0, `zip` without `strict`, overwritten initial values, a sort of exactly 8 groups, `/ 2` in a strict integer comparison, a query window that skips the node itself | They are equivalent. |
| 18 | Register names, an error message, hash labels, the direction of a rotation | The value is arbitrary. |
| 23 | 19 fields of the genesis header; an anchor's `commit` (3) and `tip_qc` | They are placeholders. A genesis field changes the digest on all nodes alike, and these tests open no stored data. |
| 14 | The cache of run signatures (6), `origin` (4), the reset of `pruned_tip_round` (3), the release of retained shares | They change what is cached or shared between nodes, and no decision. |
| 7 | The pace and the window of restart queries and polls, and the cluster size from which polls are used | They change the time until a quorum answers. |
| 1 | `>=` for a new tip | Two certified blocks of one round need more than f faults. |
| 4 | `Encapsulated` shares, the size of the share table, `preload` (2) | The selected tests use no equivocator, simulator or preloaded state. |
| 1 | A poll whose quorum spans more than 8 views waits for one more answer | This is untested. It delays a restart, and accepts nothing more. |

## What the tests had missed in the step functions

A comparison with the earlier node showed that abandoned blocks were pruned at every proposal instead of once per tip. With
more than 16 blocks held, 100 replays of one abandoned proposal wrote 100 log records instead of 1. `pruned_tip_round` restores
the bound.
