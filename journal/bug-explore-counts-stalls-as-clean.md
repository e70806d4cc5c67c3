# `explore --harm` counted a stall of both arms as clean

**Found by** a model's independent test of the fix in bug-explore-hides-failed-advisors.md.

**Symptom.** Under a weakened guard, schedules in which `progress` failed in both runs gave "0 with a violation, 0 with harm only",
and none was inconclusive.

**Cause.** An undecided verdict was reported only if the schedule had no other finding. The search then removed `progress`, the only one.

**Fix.** An undecided verdict is also reported beside a failed `progress`. Under the full guard, that schedule remains a violation.

**Test.** `test_stall_of_both_arms_under_a_weakened_guard_is_not_clean`, which now compares the whole last line.

**Cost.** None (reasoned).
