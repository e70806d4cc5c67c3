# A correct run failed `trace` in a view with two leaders

**Found by** `gact explore --seed 9402 --set cluster.protocol=simplex`, in schedule 14,788. **Fixed.**

**Symptom.** `trace` failed with "node 1 was forced to give up view 13, in which at most 1 nodes abstain".

**Cause.** View 12 got both a QC and a TC. The QC elected the Byzantine node 0, and only node 3 entered view 13 on it. The others followed the baseline
leader. Node 3 gave up the view on its leader's false notice, as the rule says. That notice and node 3's timeout were n − q + 1 signers, so the view ended for all.
The checker counted only timeouts that a timer had caused, because it assumed that a leader's notice applies to all nodes or to none. Jolteon can reach the same state.

**Fix.** A node that an abstaining or unobserved leader has forced counts as unable to vote in that view. Counting every forced timeout would let a certificate
with too few signers justify itself.

**The protocol is unchanged.** The notice gains the nominee nothing: it could have taken node 3's only vote of that round with a proposal.

**Test.** `tests/explore/notice_of_a_second_leader.toml`.
