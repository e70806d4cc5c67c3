# Empty blocks accumulate while nothing commits

**Found by** a model's independent test of the core. **Open.**

**Symptom.** If every view certifies its first block and no second one, each node keeps one more empty block per view.
The next commit releases them. No payload is held, and no answer is wrong.

**Why no node can drop them.** The view's second proposal carries the first block's QC, and may have got a quorum of votes.
A faulty leader can hide that second QC from the nodes, and show it to a client as the proof of a commit. Each of these
blocks may thus be committed, so the next leader must extend it.

**Options.** A leader that stops proposing at some depth also prevents the commit that would end the growth. Certifying
the same block again in a later view, as PBFT does, bounds the chain. It needs a block's digest to exclude its round,
which changes the voting rules, clients' proofs and the stored blocks. That was not built: its risk to agreement outweighs
one header per view, during an outage in which every view loses the votes of exactly its second round.

A block could also commit when its child in the very next *view* is certified: all later certified blocks of its own view extend it. That ends this schedule's growth, but not
that of one in which every other view fails entirely. It also changes the execution digests that headers carry, so it needs a version in each header. It was not built either.

**Size.** A view adds a header of 286 bytes at four nodes, and lasts at least a base timeout. That is at most 12 MB of headers for a whole day of such an outage.

**Test.** `tests/known_issues/test_empty_blocks.py`, which is expected to fail.

**A long outage.** Four scripted nodes ran that schedule for 4,000 views, or 8,000 s. Each then held 4,005 blocks, and a view took 9 ms of CPU time for all four, against 3 ms at first.
The first commit came 0.4 s after the votes passed again, and left 3 blocks.
