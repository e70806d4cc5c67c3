# `sys.exit()` in a plug-in ended a run with status 0

**Found by** a model's independent test of the inputs.

**Symptom.** A checker that reported a violation and then exited left no verdict and no message.

**Cause.** `SystemExit` is no `Exception`.

**Fix.** Loading a plug-in, and calling a rule, baseline, checker or metric, treat it like any other exception. So does
the `envelope` check when it evaluates a rule again. Ctrl-C still ends the command.

**Test.** `test_plugin_that_exits_is_treated_as_one_that_raises`.

**Cost.** None.
