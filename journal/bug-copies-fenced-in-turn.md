# `recover --from` took copies that were fenced and replaced in turn for current

**Found by** a model's independent test of the fix in bug-rejoin-one-view-earlier.md.

**Symptom.** At n = 4, two hosts were fenced, copied and replaced, and a third was fenced just after a view change. `recover` took the three
copies without a confirmation, and lost a put that the replacements had committed with the fourth host.

**Cause.** Four versions of the check estimated which nodes had stopped together from their stored vote rounds. But a timeout or an
abstention raises that round beyond what a replacement must learn, and a rejoined node need not appear in any stored QC. They also asked for
only n − q + 1 such nodes, although f of them may be Byzantine and ignore their fences. One replacement is then enough to lose a put.

**Fix.** One rule, whose proof is the docstring of `standing/recovery/rejoins.py`: more than n − q + f fenced signing records must show a certificate
from the view before that of the highest certificate, or a later one. A lost disk now rejoins on a QC above the first round after its
abstention, instead of in that round. The disks of the quorum that signed the highest certificate then always satisfy the rule.

**Failed attempts.** The same proof without that additional round refused the copies of all four hosts in a live test: a node had signed
a timeout, and was fenced before it stored the TC. Bounding the votes by the stored proposals did not help, because the next leader had
proposed. Counting only the last view, as the tester suggested, still trusts vote rounds and Byzantine fences; it was not built.

**Rejected.** Nodes could store whose restart queries they have answered, which would show that an early node has no successor. That needs
a sync per answer, and polls hide their requesters. The local address does not show that the directory is the host's current one.

**Tests.** In `tests/standing/test_scripted_histories.py`, `test_copies_that_were_fenced_in_three_views_need_a_confirmation` and the three
after it. Two live tests had expected a recovery from copies of fewer than n − q + f + 1 nodes that ran last. One now expects the
refusal, and the other stops its hosts in another order.

**Cost.** A lost disk rejoins one certified round later, 400 ms by default. If one node stopped over a view before the others, and the disk
of another that ran last is missing, a bare quorum of copies needs `--accept-data-loss`. Those files equal the ones of a lost put.
