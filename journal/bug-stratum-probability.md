# The probability of a faulty leader counted one fault of an episode

**Found by** a model that tested the verdict.

**How it showed.** Six crashes at once stated "at most 36%" for a loss that needs a faulty leader, and "at most 5%" if
they were 10 ms apart.

**Cause.** The stratum's probability was the maximum over the faults, and not that of their union.

**Fix.** It now follows from the number of distinct faulty nodes at each time, so overlapping faults of one node count
once. The bound had a second error. The forks cover the faults evenly, so three clean forks of single nodes tightened
the bound of a fault of six nodes, which had only one fork. `trial_count` is now the most trials in which each fault
has its share by probability. An undelayed fork no longer counts beside the delayed one with the same draw.

A model that tested this fix found that pooling kept the first experiment's probability, so the order of a sweep's node
counts chose between 3% and 19%. It now keeps the highest.

**Tests.** The last three of `tests/verdict/test_bounds.py`.

**Cost.** Only weaker bounds. The probability treats the leaders of different views as independent, while a round-robin
order repeats none. For one node of 31 and six views, it states 17.9% where a single permutation gives 19.4%.
