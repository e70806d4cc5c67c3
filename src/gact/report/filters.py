"""The fields by which a campaign's experiments can be filtered."""

from gact.campaign.analysis.labels import Labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome
from gact.report.headline import get_displayed_status
from gact.spec.experiment import ExperimentSpec
from gact.verdict.results import DIMENSIONS

_COVERED_PARAMETERS = (
    "seed",
    "cluster.node_count",
    "advisor.kind",
    "guard.level",
    "network.preset",
)


def build_filter_fields(outcome: ExperimentOutcome, labels: Labels | None) -> dict[str, list[str]]:
    """Return the experiment's values by field. `labels` is None for an invalid experiment."""
    experiment, spec, verdict = outcome.experiment, outcome.experiment.spec, outcome.verdict
    fields: dict[str, list[str]] = {
        "status": ["tested nothing" if list_untested_reasons(outcome) else outcome.status],
        "scenario": [experiment.name],
        "runtime": [experiment.runtime],
        "sandbox": [],
    }
    if spec and labels:
        fields |= {
            "advisor": [labels.advisor],
            "fault kind": _list_fault_kinds(spec),
            "guard": [experiment.guard_label],
            "policy": [labels.policy],
            "nodes": [str(spec.cluster.node_count)],
            "seed": [str(spec.seed)],
            "network": ["round_trip_file" if spec.network.round_trip_file else spec.network.preset],
        }
        if spec.advisor.is_external:
            fields["sandbox"] = ["on" if spec.advisor.sandbox else "off"]
    if verdict:
        fields |= {name: [get_displayed_status(outcome, name)] for name in DIMENSIONS}
    if verdict or outcome.failed_promises:
        fields["failed promise"] = outcome.failed_promises
    fields |= {f"label.{key}": [value] for key, value in experiment.labels.items()}
    parameters = experiment.parameters.items()
    return fields | {key: [value] for key, value in parameters if key not in _COVERED_PARAMETERS}


def _list_fault_kinds(spec: ExperimentSpec) -> list[str]:
    """Include Byzantine behaviors and bursts, and omit entries that start after the load."""
    entries = [
        *((fault.kind, fault.window_s) for fault in spec.faults),
        *((byzantine.behavior, byzantine.window_s) for byzantine in spec.byzantine),
        *(("burst", burst.window_s) for burst in spec.load.bursts),
    ]
    return sorted({kind for kind, (start_s, _) in entries if start_s < spec.duration_s}) or ["none"]
