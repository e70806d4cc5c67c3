# A fork's delay completed the guard's success streak

**Found by** a model that tested the verdict.

**How it showed.** A script advised a timeout of 6 s for the first 6 s. The streak takes 8 s, so no whole run applied a
hint. With a crash at 5 s, the verdict was `harmed`.

**Cause.** A fork delays the faults and the script by up to 6.4 s, but the guard counts those rounds. The same happens
wherever a streak is running at the fork: at the start of a late `window_s`, or after a fallback.

**Fix.** If the advised run is not in advised mode when the episode begins, and a delayed fork is at any later time,
delayed forks are no trials. Undelayed ones decide the difference, and one of them replaces a delayed selection.
My first rule predicted this from the run's accepted hints in the second before the fork. A model that tested it
started the advice at the fork's own second. The forks' recorded modes now decide.

| Option | Why not |
|---|---|
| No delay in the first 8 s | It misses later streaks, and advisors with other streaks share the control. |
| No hints during the delay | That resets the streak, and hides a harm at 10 s. |
| Restoring the guard after the delay | The fork's trace would break the guard's rules. |
| A harm needs one undelayed loss, as for external advisors | The case stays `inconclusive` after eight pairs. |

**Test.** `test_advice_that_only_a_delay_lets_the_guard_apply_is_no_harm`.

**Cost.** Such an episode needs 12 undelayed forks if a delayed one has lost, and replicate pairs for a real harm.
The screened loss still counts in the episode's bound, which errs upward.
