# A new experiment used a pruned trial, and an extension could leave a wrong link

**Found by** a model that read the campaigns' code.

**How it showed.** An experiment that was added to a pruned night shared a control. The control ran again, but its pruned
trials stayed, because earlier verdicts name them. The new verdict could read their summaries, and so rest on evidence that
`gact check` could not verify.

**Cause.** A verdict reads only a trial's summary, and a resumption deletes only the incomplete trials that no verdict uses.

**A wrong guess.** The first test passed without the fix: a trial that the advised run lacks is requested for both arms,
which repairs the control's. The bug needs an advised run that already has its fork, such as after an interruption.

**Fix.** Unless its own run is pruned too, a verdict ignores a control's pruned trials, and so requests them again. They are
deterministic, so the earlier verdicts still match. bug-unfinished-extension.md has the fix for the links.

**Tests.** `test_new_experiment_repeats_the_pruned_trials_of_its_control` and
`test_resumption_restores_a_link_that_an_interrupted_extension_changed`.

**Cost.** Those trials run again.
