from functools import partial

from gact.verdict.document import build_verdict
from gact.verdict.experiment import assess_directory
from gact.verdict.summary import compute_summary


def compute_verdict(directory, *, thresholds=None):
    """Use no stored summary and write nothing. `thresholds` replaces the `[verdict]` table."""
    summarize_run = partial(compute_summary, thresholds=thresholds)
    return build_verdict(assess_directory(directory, summarize_run, rechecks_trials=True))
