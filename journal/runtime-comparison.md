# Why ten cases differed between the runtimes

[Three earlier runs](simulator-exactness.md#every-fault-and-behavior-in-both-runtimes) of `benchmarks/sim_against_live_faults.py` left ten of 42 cases
outside their tolerances. We listed each node's evaluations, hints and commits side by side for both runtimes. There were three causes.

## Rounds drifted

A round started one interval after the previous header, so every late timer and every handover postponed all later rounds: by 1 ms a round in the
simulator, and by 3 to 9 ms live. In `crash-f`, the crash at 22.1 s hit leader 0 during its view live, and just after its last proposal in the
simulator. From there the runs had other leaders and other view changes. Slow restarts, the earlier guess, were not the cause.

A header that is up to a sixteenth of the interval late now postpones nothing. The table gives how many cases are expected to agree, by the first rule
below, with a simulator whose syncs and certificate checks take 2.5 times as long. It has six random streams, so differences of two mean little.

| Lateness that is absorbed | None | 1/16 (kept) | 1/8 | 1/4 |
|---|---|---|---|---|
| Cases | 29.6 | 33.7 | 36.5 | 32.1 |

A sixteenth covers an idle host's delays, and changes the pace in a WAN least. Modelling the lateness would have fitted the simulator to one host.
A first version also shortened a run's first round by that sixteenth. That shift of 25 ms moved `crash-f` from 0.57 and 1,124 ms to 0.30 and 1,817 ms,
and broke five tests that depend on the phase.

## Certificates raced with hints

A leader forms its QC about 7 ms after its proposal, and that round's call is due only when most nodes have the proposal. Likewise a TC follows a
timeout's call within milliseconds. The simulated hint always won both races, and the live one often lost. A lost race was a miss, and restarted the
streak. This was a defect of the guard and not of the model: with an advisor that takes 3 to 8 ms, simulated nodes did not complete a streak of 80.

A hint now covers one interval from its arrival, or else its own evaluation, and then a quarter of an interval. Covering a whole interval from the
evaluation would have accepted an advisor that answers every other call. With both changes, one live run each of `partition-all`, `pause-f` and
`selective-send-f` had an advised share of 0.53, 0.50 and 0.72, against 0.57, 0.56 and 0.63. We did not run either change alone live.

## One run is a random draw

We ran the benchmark's rule with the simulator in both roles, with only the random delays changed. Ten cases have several modes: `crash-f` has a
share of 0.30 or 0.45, and `bandwidth-all` recovers in 14 to 244 ms. So the rule refused a perfect simulator. The last four columns count the cases that
still agree after a bias is added; twelve have no finite recovery time to scale.

| Rule | All 42 agree | Cases | Share + 0.11 | Share + 0.15 | Recovery times 1.3 | Recovery times 0.55 |
|---|---|---|---|---|---|---|
| First: one simulated run against the median or range of up to three live ones | 6% | 39.9 | 2.3 | 0.9 | 15.7 | 13.6 |
| Medians of five replicates | 3% | 39.9 | 1.8 | 0.4 | 14.6 | 12.7 |
| Means of four | 37% | 41.3 | 3.9 | 0.5 | 16.4 | 12.2 |
| Means of six | 32% | 41.1 | 3.8 | 0.3 | 16.3 | 12.3 |
| **Means of eight** | 50% | 41.4 | 5.1 | 0.3 | 16.7 | 12.2 |

The new rule has the same cases and tolerances, eight leader orders instead of one, and no retry. It misses a bias just above the tolerance slightly more
often, and a larger one less often. It was committed before its first live run. `bandwidth-all` still fails by chance in four runs of ten: 25% of its
recovery is 35 ms. The first version let any infinite means agree; it now compares the counts of such times, which changed no result.

## The host

Eight reserved cores of a busy 32-core VM were not idle hardware. From a header to its QC took 24 ms with one cluster per core (99th percentile 110), and
30 to 100 ms with 2.5, against 8 ms in the model. A tmpfs did not remove the drift, and idle-class busy loops tripled the time. Two diagnostic runs of
the ten cases there, with 20 and 10 clusters at once, were not scored.

## Result

One run at 0c72057, on fourteen idle 8-core AMD EPYC VMs with five clusters each: **all 42 cases agree. By the first rule, 40 do** on the same runs, with
two more live runs for the ten cases that needed them. The simulator then got a [later start after a restart](mass-restart.md#where-the-simulator-differs).
Its side was repeated at 39444cb against the same live runs, with the same two scores; the table has those figures.

| Miss by the first rule | Live recovery, ms | Simulated | Means of eight |
|---|---|---|---|
| `slow-leader-f` | 324, 649, 341 | 145 | 623 / 520 |
| `packet_loss-all` | 522, 567, 491 | 297 | 451 / 398 |

All verdicts were equal, and live calls came at most 5.3 ms later.

| Case (live / sim) | Advised share | Mean latency, ms | Mean recovery, ms |
|---|---|---|---|
| `crash-f` | 0.62 / 0.63 | 849 / 835 | 805 / 828 |
| `power_loss-f` | 0.61 / 0.63 | 880 / 835 | 880 / 828 |
| `pause-f` | 0.57 / 0.59 | 834 / 809 | 654 / 579 |
| `partition-f` | 0.49 / 0.51 | 862 / 849 | 646 / 720 |
| `latency-f` | 0.76 / 0.73 | 777 / 746 | 518 / 523 |
| `packet_loss-f` | 0.75 / 0.77 | 686 / 671 | 546 / 502 |
| `bandwidth-f` | 0.78 / 0.76 | 774 / 783 | 468 / 456 |
| `slow_disk-f` | 0.64 / 0.61 | 882 / 819 | 582 / 566 |
| `full_disk-f` | 0.62 / 0.59 | 864 / 862 | 861 / 920 |
| `silent-f` | 0.76 / 0.78 | 863 / 844 | 574 / 690 |
| `equivocate-f` | 0.80 / 0.79 | 668 / 656 | 570 / 643 |
| `slow-leader-f` | 0.61 / 0.65 | 927 / 899 | 623 / 520 |
| `stretch-timeout-f` | 0.64 / 0.64 | 1,709 / 1,737 | 900 / 956 |
| `censor-f` | 0.75 / 0.75 | 671 / 658 | 518 / 507 |
| `withhold-payload-f` | 0.54 / 0.52 | 1,003 / 1,002 | 699 / 807 |
| `invalid-signature-f` | 0.77 / 0.78 | 910 / 875 | 840 / 730 |
| `forge-command-f` | 0.52 / 0.51 | 1,035 / 1,035 | 1,154 / 1,128 |
| `selective-send-f` | 0.83 / 0.82 | 677 / 671 | 480 / 565 |
| `timeout-flood-f` | 0.87 / 0.87 | 638 / 617 | 621 / 607 |
| `replay-messages-f` | 0.87 / 0.87 | 640 / 618 | 420 / 407 |
| `corrupt-sync-f` | 0.87 / 0.87 | 649 / 618 | 428 / 407 |
| `crash-all` | 0.04 / 0.04 | 4,164 / 4,186 | 5,040 / 5,129 |
| `power_loss-all` | 0.04 / 0.04 | 4,136 / 4,186 | 5,019 / 5,129 |
| `pause-all` | 0.42 / 0.40 | 1,875 / 1,873 | 859 / 816 |
| `partition-all` | 0.55 / 0.56 | 1,840 / 1,848 | 826 / 842 |
| `latency-all` | 0.87 / 0.87 | 1,299 / 1,282 | 211 / 174 |
| `packet_loss-all` | 0.77 / 0.77 | 766 / 761 | 451 / 398 |
| `bandwidth-all` | 0.60 / 0.57 | 1,324 / 1,341 | 146 / 131 |
| `slow_disk-all` | 0.46 / 0.48 | 1,412 / 1,426 | 371 / 408 |
| `full_disk-all` | 0.06 / 0.06 | 4,165 / 4,186 | 5,034 / 5,129 |
| `silent-all` | 0.00 / 0.00 | 11,710 / 11,650 | never |
| `equivocate-all` | 0.00 / 0.00 | 641 / 618 | never |
| `slow-leader-all` | 0.00 / 0.00 | 1,611 / 1,591 | never |
| `stretch-timeout-all` | 0.00 / 0.00 | 6,554 / 6,470 | never |
| `censor-all` | 0.00 / 0.00 | 3,549 / 3,523 | never |
| `withhold-payload-all` | 0.00 / 0.00 | 13,370 / 13,050 | never |
| `invalid-signature-all` | 0.00 / 0.00 | 30,270 / 30,220 | never |
| `forge-command-all` | 0.00 / 0.00 | 13,250 / 13,190 | never |
| `selective-send-all` | 0.00 / 0.00 | 841 / 853 | never |
| `timeout-flood-all` | 0.00 / 0.00 | 11,630 / 11,620 | never |
| `replay-messages-all` | 0.00 / 0.00 | 638 / 618 | never |
| `corrupt-sync-all` | 0.00 / 0.00 | 629 / 618 | never |
