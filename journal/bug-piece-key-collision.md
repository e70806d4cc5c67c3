# Pieces of two rounds with equal keys crashed a node

**Found by** reading the receiver of pieces. **Fixed.** No release had it.

**Symptom.** Two signed pieces raised `KeyError` in `ExactCoder.store_piece`, on any correct live node that received them. The simulator's coder keeps no pieces, so no schedule could show it.

**Cause.** Rounds that are 32 apart share a collection, and only 24 bits of a hash told their pieces apart. Faulty leaders of both rounds can sign variants of both headers, so about
8,000 signatures give a collision. The later piece then counted toward the earlier round's collection, and its own round had no entry in the coder.

**Fix.** A piece belongs to a collection only if the round is equal too. A longer hash was not tried: the key's register has few spare bits, so it would only raise the attack's cost.
A collision within one round remains possible. It gives a payload that fails the header's digest, like any inconsistent encoding.

**Test.** `test_piece_whose_key_equals_that_of_an_earlier_round_opens_its_own_collection`.
