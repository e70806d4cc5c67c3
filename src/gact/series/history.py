"""The earlier results of each finding, with which the next night is compared."""

from collections.abc import Iterable
from copy import deepcopy

from msgspec import Struct, field

from gact.campaign.analysis.identity import FindingIdentity
from gact.series.nights import STATUS_ORDER, NightFinding, NightScope
from gact.series.significance import Samples

FAILED_STATUSES = STATUS_ORDER[:3]


class StatusReference(Struct, kw_only=True):
    """The statuses of a finding, or of one node count, with the failures that nothing cleared."""

    statuses: dict[str, str]
    failed_promises: list[str]
    tested_count: int

    def is_covered_by(self, scope: NightScope) -> bool:
        return scope.tested_count >= max(1, min(self.tested_count, scope.planned_count))

    def update(self, scope: NightScope) -> None:
        """A night clears no failure if it lacks experiments, or if it is inconclusive."""
        is_covered = self.is_covered_by(scope)
        for dimension, status in scope.statuses.items():
            old_status = self.statuses[dimension]
            is_decided = status in FAILED_STATUSES or status == "unharmed"
            if is_new_failure(old_status, status) or (
                is_covered and (is_decided or old_status not in FAILED_STATUSES)
            ):
                self.statuses[dimension] = status
        kept_promises = [] if is_covered else self.failed_promises
        self.failed_promises = sorted({*kept_promises, *scope.failed_promises})
        if is_covered:
            self.tested_count = scope.tested_count


class EffectReference(Struct, frozen=True):
    night_name: str
    samples: Samples


class Series(Struct, kw_only=True):
    """One finding through the nights. The key None stands for all its node counts."""

    identity: FindingIdentity
    findings: dict[int, NightFinding] = field(default_factory=dict)  # by index of the night
    advised_mode_fraction: float | None = None
    statuses: dict[int | None, StatusReference] = field(default_factory=dict)
    # Both are by node count and metric: the last night that measured it, and the night of its last
    # confirmed change. The second shows a drift, and a change that one night could not confirm.
    last_effects: dict[tuple[int, str], EffectReference] = field(default_factory=dict)
    base_effects: dict[tuple[int, str], EffectReference] = field(default_factory=dict)

    @property
    def latest(self) -> NightFinding:
        return self.findings[max(self.findings)]

    def has_tested(self, node_count: int | None = None) -> bool:
        return node_count in self.statuses and self.statuses[node_count].tested_count > 0

    def adopt_references(self, other: "Series", node_count: int) -> None:
        """Continue `node_count` from `other`, as after entries were split or merged."""
        self.statuses[node_count] = deepcopy(other.statuses[node_count])
        self.statuses.setdefault(None, deepcopy(other.statuses[node_count]))
        for own, others in (
            (self.last_effects, other.last_effects),
            (self.base_effects, other.base_effects),
        ):
            own.update({key: item for key, item in others.items() if key[0] == node_count})

    def add_finding(
        self,
        night_index: int,
        night_name: str,
        finding: NightFinding,
        changed_effects: Iterable[tuple[int, str]],
    ) -> None:
        """`changed_effects` has the node counts and metrics whose change was reported."""
        self.findings[night_index] = finding
        if finding.effects:
            self.advised_mode_fraction = finding.advised_mode_fraction
        for key in changed_effects:
            self.last_effects.pop(key, None)
            self.base_effects.pop(key, None)
        for node_count, subset in finding.subsets.items():
            reference = EffectReference(night_name, subset.samples)
            for metric, sample in subset.samples.items():
                key, seed_count = (node_count, metric), len(sample.values_by_seed)
                last, base = (
                    len(references[key].samples[metric].values_by_seed) if key in references else 0
                    for references in (self.last_effects, self.base_effects)
                )
                if seed_count >= last or subset.tested_count == subset.planned_count:
                    self.last_effects[key] = reference
                if seed_count > base:
                    self.base_effects[key] = reference
        scopes: dict[int | None, NightScope] = {None: finding}
        for scope_key, scope in (*scopes.items(), *finding.subsets.items()):
            initial = StatusReference(
                statuses=dict(scope.statuses), failed_promises=[], tested_count=0
            )
            self.statuses.setdefault(scope_key, initial).update(scope)


def is_new_failure(old_status: str, status: str) -> bool:
    return status in FAILED_STATUSES and STATUS_ORDER.index(status) < STATUS_ORDER.index(old_status)
