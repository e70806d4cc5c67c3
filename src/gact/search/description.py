"""Describes a candidate of the search in sentences."""

from msgspec.structs import fields, replace

from gact.core.hint_fields import NODE_LIST_FIELDS, NUMBER_FIELDS, NumberField
from gact.search.candidates import Candidate
from gact.search.disturbances import LASTING_S, add_disturbances
from gact.spec.advisor import AdvisorSpec, Condition, NodePool, PhaseSpec, SelectionSpec, ValueSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import ByzantineSpec, FaultSpec
from gact.spec.load import BurstSpec

_Entry = FaultSpec | ByzantineSpec | BurstSpec
_MAX_DISTURBANCE_COUNT = 6
_DESCRIBED_KEYS = ("kind", "behavior", "nodes", "groups", "follow_leader", "window_s", "period_s")
_POOLS: dict[NodePool, str] = {
    "all": "all nodes",
    "correct": "the responsive correct nodes",
    "byzantine": "the Byzantine nodes",
    "unresponsive": "the unresponsive nodes",
    "fault-targets": "the targets of a current or imminent fault",
    "advised": "the nodes in advised mode",
    "baseline": "the nodes in baseline mode",
    "leader": "the current leader",
    "recent-leaders": "the recent leaders",
    "non-voters": "the responsive nodes outside the last quorum certificate",
    "slow": "the nodes with the slowest link or processor",
    "fast": "the nodes with the fastest link and processor",
}
_COUNTS = {"blocking": "just enough to deny a quorum", "majority": "n/2 + 1", "quorum": "a quorum"}
_CONDITIONS: dict[Condition, str] = {
    "before-fault": "In the {:g} s before each fault or burst",
    "during-fault": "During each fault or burst",
    "after-fault": "In the {:g} s after each fault or burst",
    "between-faults": "While there is no fault or burst",
    "during-burst": "During each burst",
    "between-bursts": "Between bursts",
    "failed-view": "After a failed view",
    "faulty-leader": "While the leader is Byzantine or unresponsive",
    "correct-leader": "While the leader is correct",
    "full-block": "After a full block",
    "baseline-values": "While most guards apply the baseline timeout and batch limit",
}


def describe_candidate(candidate: Candidate, spec: ExperimentSpec) -> list[str]:
    """Describe what `candidate` has added to the scenario of `spec`."""
    empty = replace(spec, faults=(), byzantine=(), load=replace(spec.load, bursts=()))
    added = add_disturbances(empty, candidate.setting.disturbances)
    return describe_experiment(added, has_rules=bool(candidate.rules))


def describe_experiment(spec: ExperimentSpec, has_rules: bool) -> list[str]:
    entries: list[_Entry] = [*spec.faults, *spec.byzantine, *spec.load.bursts]
    sentences = list(map(_describe_disturbance, entries[:_MAX_DISTURBANCE_COUNT]))
    if count := len(entries[_MAX_DISTURBANCE_COUNT:]):
        sentences.append(f"The file has {count} more.")
    return sentences + (describe_advisor(spec.advisor) if has_rules else [])


def _describe_disturbance(entry: _Entry) -> str:
    start_s, end_s = entry.window_s
    timing = f"From {start_s:g} s " + ("on" if end_s > LASTING_S / 2 else f"to {end_s:g} s")
    timing += f", and again every {entry.period_s:g} s" if entry.period_s else ""
    if isinstance(entry, BurstSpec):
        return f"{timing}, the load is {entry.rate_multiplier:g} times as high."
    details = [
        f"{field.name} = {str(value).lower()}"
        for field in fields(entry)
        if field.name not in _DESCRIBED_KEYS
        and (value := getattr(entry, field.name)) != field.default
    ]
    if isinstance(entry, ByzantineSpec):
        subject = f"nodes {entry.nodes} have the behavior {entry.behavior}"
    elif entry.targets_leader:
        subject = f"{'each' if entry.follow_leader else 'the'} leader has the fault {entry.kind}"
    else:
        subject = f"nodes {' and '.join(entry.groups) or entry.nodes} have the fault {entry.kind}"
    return f"{timing}, {subject}" + (f" ({', '.join(details)})." if details else ".")


def describe_advisor(advisor: AdvisorSpec) -> list[str]:
    """Return a sentence for each phase after the neutral one. A later one takes precedence."""
    return [_describe_phase(phase) for phase in advisor.phases[1:]]


def _describe_phase(phase: PhaseSpec) -> str:
    timing = f"From {phase.window_s[0]:g} s on"
    if phase.when:
        timing = _CONDITIONS[phase.when].format(phase.fault_margin_s)
        timing += f", but {phase.lead_s:g} s earlier" if phase.lead_s else ""
    elif phase.when_mode:
        timing = f"While most nodes are in {phase.when_mode} mode"
    elif count := phase.period_round_count:
        timing = f"In {count} of every {count * len(phase.pattern)} rounds"
    parts = [_describe_value(field, getattr(phase, field.name)) for field in NUMBER_FIELDS]
    for field in NODE_LIST_FIELDS:
        if isinstance(selection := getattr(phase, field.name), SelectionSpec):
            parts.append(f"as {field.noun}s {_describe_selection(selection)}")
        elif isinstance(selection, tuple):
            parts.append(f"as {field.noun}s the nodes {list(selection)}")
    hint = "; ".join(filter(None, parts)) or "the baseline's values"
    targets = _describe_selection(phase.select or SelectionSpec())
    if phase.behavior != "advise":
        article = "no" if phase.behavior == "silent" else "a malformed"
        return f"{timing}, send {article} hint to {targets}."
    if offset := phase.observed_round_offset:
        hint += (
            f", for a round {abs(offset)} {'later' if offset > 0 else 'earlier'} than the call's"
        )
    hint += f", {phase.hint_count} times in each call" if phase.hint_count > 1 else ""
    return f"{timing}, advise {targets} to use: {hint}."


def _describe_value(field: NumberField, value: object) -> str:
    if not isinstance(value, ValueSpec):
        return ""
    if value.accepted_fraction is None:
        return f"a {field.noun} of {value.multiplier:g} times the {value.value} one"
    if value.accepted_fraction in (0, 1):
        superlative = field.comparatives[value.accepted_fraction == 1].removesuffix("er") + "est"
        return f"the {superlative} accepted {field.noun}"
    return f"a {field.noun} at {value.accepted_fraction:.0%} of the accepted range"


def _describe_selection(selection: SelectionSpec) -> str:
    details = []
    if selection.count:
        details.append(_COUNTS.get(str(selection.count), f"{selection.count} of them"))
    if selection.near_region:
        details.append(f"nearest to {selection.near_region} first")
    if count := selection.rotation_round_count:
        details.append("rotating every " + ("round" if count == 1 else f"{count} rounds"))
    return _POOLS[selection.pool] + (f" ({', '.join(details)})" if details else "")
