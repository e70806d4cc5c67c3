# Adding the controls forked an advisor that cannot be copied

**Found by** a model that tested the campaigns.

**How it showed.** A campaign ran with `--no-control`, and was resumed with controls. Its networked advisor was
`unharmed`, although the same campaign in one go was `harmed`.

**Cause.** A run recorded its refusal to fork only if it had forks or checkpoints. Without a control it has neither. The
later trials each started a new process without the run's calls, which gave other advice, and no pair followed.

**Fix.** Every simulated run records whether its advisor can be copied. The warning about it was stored in the manifest,
and a refusal in a later trial had none. The verdict now derives it from `can_fork`, for both.

**Test.** `test_uncopyable_advisor_is_recorded_in_a_run_without_forks`.

**Cost.** None.
