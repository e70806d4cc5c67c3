# All forks of a run kept its phase within a round

**Found by** a model that ran a whole night on new seeds.

**How it showed.** `hung` gives no hint after 10 s, yet was `harmed` at 1,001 s of `disk-failures` with 700 nodes: a
node's lag was material in 13 of 128 forks.

**Cause.** A fork waited for its round by polling every 16 ms, and placed the fault from the poll. The two runs' rounds
were 19 ms apart, but the delays of their forks differed by 16 or 32 ms. The crash therefore cut a broadcast more often
in one arm. Of the 17 pairs of forks that differed by over 0.5 s, 16 were losses.

**Fix.** `Simulation.run_until_entry` returns the exact time at which the first node enters a round. The delays of 96
forks now differ by 19 to 21 ms, and the awaited round begins within 1 ms in both arms.

**What remained.** Three of those 96 still lost, and none gained. I expected none. Each node keeps the time at which it
expects the next header, within 25 ms of the real one, and proposes by it once it leads. That state depends on the
run's past, and moved the later rounds by up to 11 ms, mostly in one direction. No alignment removes it, which is why
[withdrawn forks](inherited-accidents.md) now have the last word.

**Rejected.** A random phase of the polls makes the arms' distributions equal, but turns ties into noise. Polls of
1 ms keep a smaller accident, and cost 400 scans of all nodes.

**Test.** `test_forks_inherit_no_phase_within_a_round`.

**Cost.** A delay is one round longer on average, and needs 25 fewer polls. Forks of 0.4.0 have other delays, so they
replay only with their stored source.
