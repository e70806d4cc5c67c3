"""Proposes candidates. journal/guided-search.md compares the samplers.

Candidates come in groups with one setting and one seed. A group needs one control, and its runs
share a simulation until their hints differ.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from functools import reduce
from itertools import islice
from random import Random
from typing import NamedTuple, get_args

from msgspec.structs import replace

from gact.errors import InputError
from gact.search.candidates import Candidate, ExperimentBuilder, Setting
from gact.search.comparison import MATERIAL_SCORE
from gact.search.corpus import TRIAL_SEED_COUNT, Corpus, Trial
from gact.search.disturbances import DisturbanceSpace, add_single_fault, shift_fraction
from gact.search.probes import build_early_restart, iterate_rule_probes, list_disturbed_probes
from gact.search.rules import Rules, RuleSpace, list_range_ends, merge_fields, split_fields
from gact.spec.faults import FaultKind

_GROUP_SIZE = 4
_MAX_DISTURBANCE_COUNT = 3
_MAX_ATTEMPT_COUNT = 50
_SCREENING_PROBABILITY = 0.6  # of a group, while any kind of disturbance is left
_RANDOM_PROBABILITY = 0.35  # of any other group
_COVERAGE_PROBABILITY = 0.3  # that a parent is selected for a rare feature, and not for its harm
_PARENT_COUNT = 4  # per niche


class Group(NamedTuple):
    seed_index: int
    candidates: list[Candidate]


class RandomSampler:
    def __init__(self, builder: ExperimentBuilder, seeds: list[int], random: Random) -> None:
        self._builder = builder
        self._seeds = seeds
        self._random = random
        self._settings = builder.search.settings
        scenario = builder.search.scenario
        self._disturbances = DisturbanceSpace(scenario, builder.trial_duration_s, random)
        self._has_focus = builder.has_excerpts and scenario.duration_s > builder.trial_duration_s

    def propose_group(self, corpus: Corpus) -> Group:
        setting = self._find_setting(self._draw_setting)
        space = self._create_space(setting)
        return self._build_group(setting, iter(space.draw_rules, None))

    def _build_group(
        self, setting: Setting, rules: Iterable[Rules], size: int | None = _GROUP_SIZE
    ) -> Group:
        advice = islice(rules, size) if self._settings.varies_advice else [()]
        seed_index = self._random.randrange(TRIAL_SEED_COUNT)
        return Group(seed_index, [Candidate(setting, item) for item in advice])

    def _create_space(self, setting: Setting) -> RuleSpace:
        try:
            scenario = self._builder.build_trial(Candidate(setting), self._seeds[0])
        except InputError:  # the trial reports it
            scenario = self._builder.search.scenario
        return RuleSpace(scenario, self._random)

    def _find_setting(self, draw_setting: Callable[[], Setting]) -> Setting:
        """Draw until the disturbances are within the fault bound, or else omit them."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            setting = draw_setting()
            if not setting.disturbances or self._builder.admits_disturbances(setting, self._seeds):
                return setting
        return replace(setting, disturbances=())

    def _draw_setting(self) -> Setting:
        random, disturbances = self._random, []
        if self._settings.varies_faults:
            disturbances.append(self._disturbances.draw_disturbance())
            while len(disturbances) < _MAX_DISTURBANCE_COUNT and random.random() < 0.4:
                disturbances.append(self._disturbances.draw_disturbance())
        fractions = tuple(random.random() for _ in self._settings.ranges)
        return Setting(fractions, self._has_focus * random.random(), tuple(disturbances))


class GuidedSampler(RandomSampler):
    """Runs the probes, screens each kind of disturbance, and mutates trials of the corpus."""

    def __init__(self, builder: ExperimentBuilder, seeds: list[int], random: Random) -> None:
        super().__init__(builder, seeds, random)
        self._probes = deque(self._iterate_probes())
        self._screening = deque(self._iterate_screening())
        self._selection_counts = Counter[str]()  # by feature
        self._mutation_counts = Counter[Trial]()  # of its niche, by leader
        self._recombined_trials: set[Trial] = set()

    def propose_group(self, corpus: Corpus) -> Group:
        random = self._random
        if self._screening and not self._probes and random.random() < _SCREENING_PROBABILITY:
            return self._screening.popleft()
        # Under fixed faults, the probes are many, and a few of them show which field harms.
        can_recombine = not (self._probes and self._settings.varies_faults)
        if can_recombine and (group := self._recombine_leader(corpus)):
            return group
        if self._probes:
            return self._probes.popleft()
        if not corpus.niches or random.random() < _RANDOM_PROBABILITY:
            return super().propose_group(corpus)
        return self._mutate_trial(self._select_parent(corpus), corpus)

    def _iterate_probes(self) -> Iterator[Group]:
        """A probe that exceeds the fault bound is omitted."""
        scenario, settings = self._builder.search.scenario, self._settings
        space = self._create_space(replace(self._draw_setting(), disturbances=()))
        policies = list(iterate_rule_probes(scenario, space)) * settings.varies_advice
        if not settings.varies_faults:
            policies[:0] = [*zip(space.iterate_constant_hints()), *space.iterate_split_timeouts()]
        restarts = (build_early_restart(scenario),) * settings.varies_faults
        for start in range(0, len(policies), _GROUP_SIZE):
            setting = self._find_setting(
                lambda: replace(self._draw_setting(), disturbances=restarts)
            )
            yield self._build_group(setting, policies[start:])
        for probe in list_disturbed_probes(scenario) * settings.varies_faults:
            setting = replace(self._draw_setting(), disturbances=probe.disturbances)
            if self._builder.admits_disturbances(setting, self._seeds):
                yield self._build_group(setting, probe.policies)

    def _iterate_screening(self) -> Iterator[Group]:
        for kind in self._disturbances.list_shuffled_kinds() * self._settings.varies_faults:
            disturbances = (self._disturbances.draw_severe_disturbance(kind),)
            setting = replace(self._draw_setting(), disturbances=disturbances)
            if self._builder.admits_disturbances(setting, self._seeds):
                policies = self._create_space(setting).list_extreme_policies()
                yield self._build_group(setting, policies, None)

    def _recombine_leader(self, corpus: Corpus) -> Group | None:
        """Once, give a new leader the hint fields of other leaders, and try each of its own alone.

        The best one also gets each end of each range, which may harm only in combination. In a
        scenario with fixed faults, a constant hint also gets each interruption.
        """
        leaders = [x for x in corpus.list_leaders() if x.is_repeated and x.candidate.rules]
        for trial in leaders:
            if trial not in self._recombined_trials:
                self._recombined_trials.add(trial)
                setting, rules = trial.candidate.setting, trial.candidate.rules
                others = [x.candidate.rules[0] for x in leaders if x.candidate.setting == setting]
                sources = others[:_GROUP_SIZE] + (list_range_ends() if trial is leaders[0] else [])
                policies = [reduce(merge_fields, reversed(others), rules), *split_fields(rules)]
                policies += [merge_fields(rules, item) for item in sources]
                if trial is leaders[0] and len(rules) == 1 and not self._settings.varies_faults:
                    interruptions = self._create_space(setting).iterate_interruptions()
                    policies += [(*rules, item) for item in interruptions]
                return Group(trial.seed_index, [Candidate(setting, item) for item in policies])
        return None

    def _select_parent(self, corpus: Corpus) -> Trial:
        random = self._random
        if corpus.feature_counts and random.random() < _COVERAGE_PROBABILITY:
            counts = corpus.feature_counts
            weights = [1 / (count + self._selection_counts[x]) ** 2 for x, count in counts.items()]
            (feature,) = random.choices(list(counts), weights)
            self._selection_counts[feature] += 1
            return corpus.feature_trials[feature]
        leaders = corpus.list_leaders()
        # A harm that is material already gets no more than one that nearly is.
        scores = [min(max(0.0, trial.rank.score), MATERIAL_SCORE) for trial in leaders]
        weights = [score + max(scores) / 10 or 1 for score in scores]
        # A niche gets fewer mutations the longer they have not replaced its leader.
        weights = [
            x / (1 + self._mutation_counts[y] / 2) for x, y in zip(weights, leaders, strict=True)
        ]
        (leader,) = random.choices(leaders, weights)
        self._mutation_counts[leader] += 1
        best = sorted(
            corpus.niches[leader.niche], key=lambda item: item.cautious_rank, reverse=True
        )
        return best[int(random.random() ** 2 * min(len(best), _PARENT_COUNT))]

    def _mutate_trial(self, parent: Trial, corpus: Corpus) -> Group:
        """Either the parent's advice and variants of it meet a new setting, or only those do."""
        setting, rules = parent.candidate.setting, parent.candidate.rules
        donor = self._random.choice(corpus.list_leaders()).candidate
        if not self._settings.varies_advice or self._random.random() < 0.5:
            setting = self._find_setting(lambda: self._mutate_setting(parent.candidate, donor))
        space = self._create_space(setting)

        def iterate_rules() -> Iterator[Rules]:
            if setting != parent.candidate.setting:
                yield rules
            while True:
                variant = space.mutate_rules(rules, donor.rules)
                while self._random.random() < 0.3:
                    variant = space.mutate_rules(variant, donor.rules)
                yield variant

        return self._build_group(setting, iterate_rules())

    def _mutate_setting(self, candidate: Candidate, donor: Candidate) -> Setting:
        random, setting = self._random, candidate.setting
        items, variants = setting.disturbances, []
        if fractions := list(setting.range_fractions):
            index = random.randrange(len(fractions))
            fractions[index] = shift_fraction(fractions[index], random)
            variants += [replace(setting, range_fractions=tuple(fractions))] * 2
        if self._has_focus:
            variants.append(replace(setting, focus_fraction=random.random()))
        if self._settings.varies_faults and len(items) < _MAX_DISTURBANCE_COUNT:
            added = [self._disturbances.draw_disturbance(), *donor.setting.disturbances[:1]]
            variants += [replace(setting, disturbances=(*items, item)) for item in added]
            fault = self._disturbances.draw_disturbance(random.choice(get_args(FaultKind)))
            variants += [replace(setting, disturbances=add_single_fault(items, fault))] * 2
        if items:
            index = random.randrange(len(items))
            before, after = items[:index], items[index + 1 :]
            for _ in range(3):
                item = self._disturbances.mutate_disturbance(items[index])
                variants.append(replace(setting, disturbances=(*before, item, *after)))
            variants += [replace(setting, disturbances=before + after)] * (len(items) > 1)
        return random.choice(variants or [setting])
