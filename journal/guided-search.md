# Searching advice and faults together

**Problem.** The search of [advice-search.md](advice-search.md) varied only advice and listed ranges, for one metric. Its
tree-structured Parzen estimator (TPE) beat random sampling in one of three known attacks. A scenario with a fault each
second could not be shortened at all, so each of its trials ran for the whole 30 minutes.

## Design

**A candidate is a value, not a vector of parameters.** It has up to three disturbances and four rules, so it can be
mutated, recombined and shrunk part by part. TPE needs a fixed tree of parameters, and learned nothing from the position
of a rule in it.

**The score is the verdict's own.** Under the objective `any`, a pair is compared on every statistic that a verdict
compares. A difference of k times the material one scores log2(1 + k). The plain excess over the threshold was rejected
on paper: without harm, the statistic with the tightest threshold sets it, so it has no slope below a harm.

**Luck is averaged before the maximum is taken.** Advice changes the leader order, so one pair often has a faulty leader
in one arm only. The leader of each niche runs on four seeds, and its rank is the highest of the statistics' means.

**Niches keep different harms apart.** The full guard allows one failed view for each nominee that is about to fail.
That scores about 1.5, which is more than most planted weaknesses do, so a single ranking would show nothing else. A niche
is the set of uses of advice that took effect. A combination counts only if it exceeds its parts by a tenth.

**Coverage comes from the trace.** The features are the limits, rejections, mode switches, levels of each budget, and
how close a timer came to expiring under each use of advice, each with the order of magnitude of its count. Reading
them costs under 1% of a trial. The corpus keeps the most harmful trial of each feature, and three parents in ten are
drawn by the rarity of a feature.
