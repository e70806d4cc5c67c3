# Advice that saturated a host was excused

Found by a model's independent test of the guard.

**Symptom.** A latency of 15.7 against 0.68 s was `inconclusive`.

**Cause.** Any saturation or node exit excused a harm.

**Fix.** It does not if it recurs in every advised run and no control. A full disk still makes each run void.

**Test.** `tests/verdict/test_replicates.py`, with edited manifests.

**Cost.** At least two further pairs.

## The rest

A node that exited in every advised run was still `unharmed` if the others carried on, a recurring saturation without a material
difference stayed `inconclusive`, and a disk that the advice filled voided every attempt.

A symptom in the advised run alone now gets pairs, and is a harm once it has recurred in four of them. Two pairs would not do: a host
that saturates in half of all runs would give that pattern once in 64 experiments, against once in 1,024. A full disk cannot wait for the
verdict, because the run is void. So the run itself tries a control and then the advice again, and keeps the result only if the disk
filled up both times under advice. A disk that is just too small still voids the run.

**Tests.** `test_symptom_that_recurs_only_with_the_advice_is_harm_by_itself`;
`test_full_disk_is_a_result_only_if_it_recurs_with_the_advice_alone`, with a simulated measurement of free space.

**Cost.** One pair after an accidental exit or saturation in the advised run, and two more runs after a full disk.
