# An explanation missed its harm, or explained another one

**Symptoms.** For a node lag from 39 s to 43 s, `explain` named hints from 37 s to 38 s, and said that no view had failed
and no alarm was raised. For a stall from 13.6 s on, it named hints from 51 s on.

**Causes.** The mechanism read only the hints' window and nodes, but a harm follows its hints. The search accepted any set
with half of the metric's value, and late hints start a stall of their own that has the same violation count.

**Fix.** Views, timeouts, blocks and alarms cover all nodes from the set's start to the end of the measured window, which
the text names. A trial reports when its gap, lag or violation began. A set is refused if that is more than five base
timeouts late, or if both the set and its harm begin after the original harm. The report prints the explained harm beside
each explanation, because a worst case may be listed for another harm.

**Rejected.** Requiring the set to start before the harm is simpler. It is wrong for a gap that a crash starts and later
hints prolong, and it still accepts a long set whose effect is a later stall.

**Measured.** With timeouts of 1 ms from 15 s on, the set started at 29 s, and now starts at 14 s.

**Tests.** `test_mechanism_covers_the_harm_that_follows_the_hints`, `test_later_hints_that_start_another_stall_are_not_the_cause`

**Later.** The mechanism named every Byzantine entry that contained a nominee, even one whose window began 500 s after the harm. It now names
only those with a window in the explained period.
