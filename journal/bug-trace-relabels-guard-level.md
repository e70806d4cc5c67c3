# Old trace rows took the current guard level

**Found by** a model's independent test of the guard.

**Symptom.** After a standing cluster restarted with `guard.level = "full"`, its old rows claimed that the full guard
had applied a 60 s timeout.

**Cause.** `gact trace` filled the column from the stored settings.

**Fix.** A standing node stores the level in each outcome. A record per start would not do, since a query skips parts
and retention removes them. An experiment's outcomes leave it empty, so that equal behavior keeps equal digests. For the
rows of earlier formats, the first change of the level saves the previous one. Their level before a change under an
earlier version is unknown, unless their `mode_reason` is `guard-off`.

**Test.** tests/cli/test_trace_levels.py.

**Cost.** About five bytes per evaluation before compression. The trace's format is version 5.
