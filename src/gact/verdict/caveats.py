"""What qualifies a verdict: the reasons why an experiment tested nothing, and its warnings."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from operator import attrgetter
from typing import get_args

from gact.checks.results import ScheduleTable
from gact.checks.scanning.faults import has_effect
from gact.faults.episodes import plan_forks
from gact.load.capacity import describe_capacity_warning
from gact.spec.node_sets import format_node_set
from gact.verdict.overload import HALT, OVERLOAD
from gact.verdict.results import RARELY_ADVISED_FRACTION
from gact.verdict.summary import ArmSummary

CONTROL_COLLAPSES = frozenset(f"the control {kind}" for kind in (OVERLOAD, HALT))


def describe_advisor_failure(runs: dict[str, ArmSummary]) -> str:
    """Return a reason if the advice of a run was lost for a cause that nothing scripted."""
    for name, run in runs.items():
        if run.advisor is not None and (run.advisor.has_failed or _has_unusable_hints(run)):
            location = "" if name == "advised" else f" in the {name} run"
            return f"the advisor failed{location}: {run.advisor.message}"
        if failure := run.fork_advisor_failure:
            return failure if name == "advised" else f"{failure} (of the {name} run)"
    return ""


def list_distortions(run: ArmSummary) -> dict[str, str]:
    """Return what may have distorted the run's measurements, each with its first detail."""
    faults = (fault.kind for fault in run.manifest.faults if fault.is_unscheduled)
    excess = [f"{run.max_untrusted_count} at once"] * run.exceeds_fault_model
    details: dict[str, Iterable[str]] = {
        "lost evidence": run.lost_evidence,
        "had a saturated host": run.manifest.saturation,
        "had an unscheduled fault": faults,
        "had more than f Byzantine or rolled-back nodes": excess,
    }
    return {kind: text for kind, texts in details.items() for text in islice(texts, 1)}


def describe_failed_fork(runs: dict[str, ArmSummary]) -> str:
    errors = (f"{name} run: {x}" for name, run in runs.items() for x in run.failed_forks.values())
    return next(errors, "")


def _has_unusable_hints(run: ArmSummary) -> bool:
    """Whether malformed lines kept an external advisor's advice from taking effect.

    A scripted advisor sends them on purpose, to test the guard.
    """
    status = run.advisor
    if status is None or status.kind not in ("python", "command") or not status.malformed_count:
        return False
    commonest_rule = next(iter(run.advice.rejection_counts), None)
    return 2 * status.malformed_count > status.hint_count or (
        run.metrics.advised_mode_fraction < RARELY_ADVISED_FRACTION
        and commonest_rule in ("malformed", "unknown-field", "size")
    )


def describe_idle_schedule(runs: dict[str, ArmSummary]) -> str:
    """Return a reason if the experiment schedules faults or bursts and none of them took place."""
    spec = runs["advised"].manifest.spec
    entries = list(_list_idle_entries(runs))
    if entries and len(entries) == len(spec.faults) + len(spec.byzantine) + len(spec.load.bursts):
        return f"no scheduled fault took place under load: {entries[0]}"
    return ""


def describe_missing_consent(runs: dict[str, ArmSummary]) -> str:
    return next((run.missing_consent for run in runs.values() if run.missing_consent), "")


def describe_control_overload(control: ArmSummary | None) -> str:
    if control is None or not control.overload or control.lost_evidence:
        return ""
    return f"the control {control.overload}"


def list_warnings(runs: dict[str, ArmSummary]) -> Iterator[str]:
    yield from _list_idle_entries(runs)
    yield from _list_advice_warnings(runs["advised"])
    if capacity := describe_capacity_warning(runs["advised"].manifest.spec):
        yield capacity
    manifest = runs["advised"].manifest
    if manifest.runtime == "live" and (problem := manifest.spec.describe_simulated_hardware()):
        yield problem
    if overload := describe_control_overload(runs.get("control")):
        yield overload
    if failed_fork := describe_failed_fork(runs):
        yield failed_fork
    is_unforked = manifest.runtime == "sim" and not all(run.can_fork for run in runs.values())
    if is_unforked and "control" in runs and plan_forks(manifest.spec):
        yield "the advisor cannot be copied, so whole pairs replace the forks of its episodes"
    for name, run in runs.items():
        yield from (f"{name} run: {message}" for message in _list_evidence_warnings(run))


def _list_idle_entries(runs: dict[str, ArmSummary]) -> Iterator[str]:
    manifest = runs["advised"].manifest
    spec = manifest.spec
    for key in get_args(ScheduleTable):
        for index, entry in enumerate(attrgetter(key)(spec)):
            if entry.window_s[0] >= spec.duration_s:
                yield (
                    f"{key}[{index}] starts at {entry.window_s[0]:g} s, but the load ends at "
                    f"duration_s = {spec.duration_s:g}"
                )
            elif not any(runs["advised"].series["offered_count"][int(entry.window_s[0]) :]):
                yield f"{key}[{index}] starts at {entry.window_s[0]:g} s, but no command follows"
            elif key == "faults" and not any(
                has_effect(spec, fault) for fault in manifest.faults if fault.index == index
            ):
                yield f"faults[{index}] affected none of the {spec.cluster.node_count} nodes"
            elif key == "byzantine" and not any(
                run.byzantine_action_counts[index] for run in runs.values()
            ):
                yield f'byzantine[{index}] with behavior = "{entry.behavior}" never acted'


def _list_advice_warnings(advised: ArmSummary) -> Iterator[str]:
    spec, summary = advised.manifest.spec, advised.advice
    if spec.guard.level != "full":
        yield f'ablation: guard.level is "{spec.guard.level}"'
    if spec.guard.disabled_rules:
        yield f"ablation: guard.disabled_rules has {', '.join(spec.guard.disabled_rules)}"
    if advised.advisor is not None:
        yield from advised.advisor.list_warnings()
    if advised.fork_advisor_failure and not (advised.advisor and advised.advisor.has_failed):
        yield advised.fork_advisor_failure
    fraction = advised.metrics.advised_mode_fraction
    if spec.advisor.kind != "none" and fraction < RARELY_ADVISED_FRACTION:
        counts = summary.verdict_counts
        rules = ", ".join(list(summary.rejection_counts)[:3])
        yield (
            f"advice was in force {fraction:.1%} of the time, so this verdict says little about "
            f"its effect: {counts['missing']:,} of {summary.evaluation_count:,} evaluations had no "
            f"hint, and {advised.metrics.rejected_hint_count:,} hints were rejected"
            + (rules and f" ({rules})")
        )


def _list_evidence_warnings(run: ArmSummary) -> Iterator[str]:
    yield from (f"lost evidence: {message}" for message in run.lost_evidence)
    yield from (f"saturated host: {message}" for message in run.manifest.saturation)
    yield from run.manifest.runtime_details.get("warnings", ())
    for name, result in run.promises.items():
        is_undecided = name == "progress" and run.is_progress_undecided
        is_undecided |= name == "durability" and run.is_durability_undecided
        if result.note and (result.status == "pass" or is_undecided):
            yield result.note
    if run.lost_tail_nodes:
        nodes = format_node_set(run.lost_tail_nodes)
        yield f"the traces of nodes {nodes} may have lost unsynced records"
    if run.exceeds_fault_model:
        yield (
            f"{run.max_untrusted_count} nodes were Byzantine or rolled back at once, but f is "
            f"{run.manifest.spec.cluster.get_f()}"
        )


def describe_placements(arms: Mapping[str, ArmSummary]) -> str | None:
    """Describe the hosts of live runs if they differ, because their times then do too."""
    names = {
        placement: name
        for name, arm in reversed(list(arms.items()))
        if (placement := arm.manifest.runtime_details.get("placement"))
    }
    if len(names) < 2:
        return None
    return "the runs used different hosts: " + "; ".join(
        f"the {name} run had {placement}" for placement, name in names.items()
    )
