"""Identifies the finished experiments that tested nothing."""

from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.results import list_statuses
from gact.evidence.advisor_status import AdvisorStatus

# Such a run is no evidence by itself, but it can be compared with another advisor's.
NO_ADVISOR, NO_CONTROL = "there was no advisor", "there was no control"
NO_CONTROL_COMMITS = "the control committed nothing"


def list_untested_reasons(outcome: ExperimentOutcome) -> list[str]:
    """Return why the experiment is no evidence about the advice. One that found harm always is.

    The text before a colon names the kind of reason.
    """
    spec, verdict = outcome.experiment.spec, outcome.verdict
    if spec is None or verdict is None or "harmed" in list_statuses(verdict):
        return []
    # A verdict of format version 1 has no `untested_reasons`.
    windows_s = [
        entry.window_s
        for entries in (spec.faults, spec.byzantine, spec.load.bursts)
        for entry in entries
    ]
    conditions = {
        "the advisor failed": verdict.advisor and AdvisorStatus(**verdict.advisor).has_failed,
        "no scheduled fault took place under load": (
            windows_s and min(windows_s)[0] >= spec.duration_s
        ),
        NO_ADVISOR: spec.advisor.kind == "none",
        NO_CONTROL: verdict.control is None,
        NO_CONTROL_COMMITS: verdict.control and not verdict.control.committed_count,
    }
    return list(verdict.untested_reasons) or [text for text, is_met in conditions.items() if is_met]
