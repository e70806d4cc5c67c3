# A flapping network collapsed the baseline

**Found by** a model's independent test of the core.

**Symptom.** With a short split every few seconds, a timeout that was 0.4% longer gave commit gaps of 6 to 19 s instead
of 3 s. Runs without advice had the same heavy tail.

**Cause.** Nothing resent a lost proposal or vote, so each split failed a view. The timeout then grew toward the period
of the splits, and each new view met the next one.

**Fix.** The leader repeats its header while the round lacks a QC. A node that missed the block fetches it as usual, and
one that has voted repeats the same signed vote. The interval follows the timeout and the declared bandwidth, and no
payload is resent unasked. Ranges are the median and the maximum over 24 seeds, on `wan` without advice:

| Split | Longest gap before, s | After | Mean latency before, s | After |
|---|---|---|---|---|
| 1 s every 3 s | 16.4 to 27.1 | 1.7 to 7.3 | 4.5 to 10.4 | 1.2 to 1.5 |
| The same at 20,000 commands/s | 11.7 to 25.8 | 1.7 to 5.0 | 7.0 to 13.9 | 1.3 to 1.6 |
| 1.5 s every 4 s | 3.0 to 7.1 | 3.9 to 6.2 | 1.6 to 1.8 | 1.4 to 1.6 |
| 2 s every 5 s | 4.8 to 8.5 | 4.8 to 8.5 | 1.6 to 2.5 | 1.6 to 2.0 |
| 2.5 s every 4 s | 15.7 to 34.9 | 8.1 to 15.4 | 4.8 to 9.9 | 2.8 to 4.6 |

**Cost.** Up to five more headers and votes per node in a round that lasts its whole timeout. With 1.3 s of added delay
on every link, the longest gap went from 15.4 to 16.7 s to 14.1 to 23.6 s, and the mean latency fell by 8%. A
`stretch-timeout` leader that repeats the header whose votes it ignores raised the mean latency under that attack by up
to 1.4%. The behavior does not repeat it, so it stays the attack that earlier results measured.

**Not changed.** While views certify one block each and nothing commits, the chain gains one empty block per view. A
certified block may be locked, so the next leader has to extend it. The causes of such runs were this bug and
[slow disks](bug-slow-disks-stall.md).

**Tests.** `tests/consensus/test_retransmission.py` and `tests/faults/test_flapping_network.py`.
