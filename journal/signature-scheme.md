# Signature scheme

## Problem

Each node signs one share and verifies one aggregate per round, and the leader of 1,000 nodes adds 667
shares before it can acknowledge anything. BLS is therefore both a fixed CPU cost of every node-round and
a latency cost on the critical path.

## Options

Best of three batches, in microseconds, CPython 3.11 on the shared 32-core VM.

| Operation | chia_rs (signatures in G2) | arkworks (signatures in G1) |
|---|---|---|
| Sign, with hashing to the curve | 528 | 316 + 225 |
| Hash again to verify | 257 | 0, cached from signing |
| Pairings | 2 x 897 | 1,719 in one check |
| Subgroup check of the aggregate | 116, with decompression | 66 |
| Sum of the above | 2,695 | 2,326 |
| Add one public key | 1.1 | 2.8 |
| Decode and add 667 shares | 28,600 (667 x 42.9) | 958 |

chia_rs exposes only the augmented scheme, which prefixes each message with a public key. A fixed
prefix makes shares of one message aggregate, but then its `verify` (1,668) cannot be used, and two
separate pairings are needed. It reads only compressed points, which is what makes its leader slow.

The first guess was that chia_rs would win on total CPU through its cheaper key additions. Reusing the
curve point of the node's own vote, and the table below, cancel that advantage. arkworks was chosen for
the leader's 28 ms.

## Summing 667 of 1,000 public keys

| Method | Microseconds |
|---|---|
| Add the signers | 2,411 |
| Total minus the 333 absent keys | 907 |
| Precomputed subset sums of 6-bit windows (chosen) | 584 |

The table takes 32 ms to build, once in the fork server. Its cost does not depend on the bitmap, so it
also serves bisection and the groups of a timeout certificate. 8-bit windows would save a quarter of the
additions for three times the memory. A whole verification at n = 1,000 measured 2,089 in a later batch;
batches on this machine differ by 10 to 20%.

## Adding blst

BLS was 22% of a live node's CPU. Best of five batches, in microseconds:

| Operation | arkworks | pyblst |
|---|---|---|
| Hash to G1 | 264 | 68 |
| Scalar multiplication | 149 | 103, and 38 to convert the encoding |
| Decode and check the aggregate | 49 | 76 |
| Pairing check | 1,422 | 1,216 |

These predicted 0.4 ms a round, or 0.65 ms on a busy host, and the second library was first rejected as
not worth it. In paired live clusters it saved 1.06 to 1.45 ms per node-round (six pairs), 8% of a node's
CPU. Signatures are byte for byte the same. arkworks stays for the leader's sum, where pyblst would take
76 µs a share. The binding is marked alpha, so a test checks its output with arkworks.

For Ed25519, nothing beat PyNaCl's 49 µs per verification by a useful margin: solders 48, cryptography 100.

## Safety notes

- Same-message aggregation is forgeable with a rogue key; `tests/crypto/test_bls.py` builds one. Each key
  has a proof of possession, checked whenever a standing cluster starts from an existing `cluster.json`.
  An experiment generates its own keys and skips the check.
- Shares are decoded without a subgroup check, and the sum is checked. A share with a small-order
  component makes the aggregate invalid like any other bad share.

## Installing without a compiler

pyblst 0.3.15 has wheels for Python 3.11 to 3.13 on x86-64 and aarch64, and for 3.14 on x86-64 only. Elsewhere pip needed Rust.

| Option | Decision |
|---|---|
| chia_rs, which has every wheel | It has signatures in G2 only, so stored certificates would not verify. |
| blspy; pymcl | Wheels up to 3.12; for x86-64 up to 3.12 |
| arkworks alone | One signature and one verification at 150 nodes take 3.55, 3.26 and 3.51 ms, against 2.14, 2.07 and 2.09 with blst (alternating, on a loaded machine). That is the 8% of a node's CPU measured above. |
| pyblst where it has a wheel, and otherwise arkworks | Chosen. The fallback is 18 lines. The tests run on both, and pin bytes that 66a7e1c produced. |

The version is exact, because the binding is alpha. It is no longer among the versions that a replay compares.

Every locked dependency resolves to a wheel (`uv pip install --dry-run --only-binary :all:`, glibc 2.28) for 3.11 to 3.14 on both
architectures, and for 3.15 on x86-64. arkworks has none for 3.15 on aarch64. Nothing was run on aarch64. On x86-64, 3.14 and 3.15 were
installed with `pip install --only-binary :all:`, and passed a sample of 77 tests with the pinned digests, a campaign and a live cluster.
3.15 has no pyblst, so it skipped ten of them and ran the cluster on the fallback.
