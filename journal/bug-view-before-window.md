# `explain` misstated a view that began before its window

**Found by** a model's independent test of the research tools.

**Symptom.** A crashed leader's view failed from 16.005 s to 18.011 s. With a window from 18 s, the mechanism said that it
began at 18.0 s, failed after 6 ms, and had no faulty leader.

**Cause.** Views were read from the window's start, so the first one was dated from its first evaluation in the window.

**Fix.** Views are read from the run's start, and those that overlap the window are kept. Omitting the first view was rejected,
because it can fill most of the window. Reading only the part before the window separately was tried: it split a group of
evaluations, which moved a view's start across the window's.

**Test.** `test_views_do_not_depend_on_the_start_of_the_window`

**Cost** (reasoned). Three more passes over a trace, each shorter than one trial from the run's start.
