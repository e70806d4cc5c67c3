# "The mean" of nine recoveries was one of them

**Found by** a model that followed the manual as a user.

**How it showed.** The verdict printed a mean `first_commit_ms` of 1,933 against 136 ms. The means of the listed
recoveries were 1,949 and 1,720 ms.

**Cause.** The statistic covers only the recoveries that differ materially in either direction, and neither its
description nor the manual said so.

**Fix.** Both now do. The plain mean was rejected: twenty equal recoveries would hide one that advice doubles, which
`test_harmless_recoveries_dilute_no_slower_one` forbids. The selection is symmetric, so it invents no harm.

**Test.** `test_mean_of_some_recoveries_says_so`.

**Cost.** None.
