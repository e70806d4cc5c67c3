# The gate matched findings by their variant numbers

**Found by** a model that tested the campaigns, and one that followed the manual as a user.

**How it showed.** An added entry with the same file turned "model" into "model (variant 1)". The gate compared that finding
with nothing, and passed a regression of 34%. Two exchanged entries regressed on identical traces. After a rename, the gate
compared nothing and exited with 0.

**Cause.** `match_findings` compared labels, whose numbers follow one campaign's order. `gact compare` had another matching.

**Fix.** `campaign/analysis/identity.py` identifies a finding by its settings, for both commands. A night that shares no tested
finding with an earlier one exits with 3, and each unmatched finding or node count is listed.

- Matching the closest scenario, as `gact compare` does for its text, was rejected for the gate. Another load or duration
  changes the effect of an unchanged model.
- Names come before directories as a tie-breaker. If yesterday's candidate checkpoint becomes today's production one, the
  directories would exchange the two findings.
- Planned findings without a result take part. Otherwise an added advisor would "replace" one that a deadline left pending.

A model that attacked the fix found two more cases. Renamed entries that differed only in their node count were matched
crosswise, so node counts and seeds now break ties, and a split or merged entry continues each node count from its predecessor.
An option that moved from the candidate's entry to production's left the next candidate unmatched, so the matching by entry wins
if it matches more findings.

**Tests.** `test_edited_campaign_reports_exactly_the_planted_regressions` and the tests of matching above it in
`tests/series/test_changes.py`; `test_night_that_shares_nothing_does_not_pass`.

**Cost.** A night in which every scenario has changed exits with 3 once. `night.json` has format 2, and each release computes it
again from the verdicts, because the identities depend on the specification's keys.
