"""Runs a specification in a temporary directory, and names what went wrong in it."""

import traceback
from contextlib import suppress
from pathlib import Path

from gact.durable_files import open_unsynced_directory
from gact.errors import GactError
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, REPLICATES_DIRECTORY
from gact.experiment.identity import compute_input_digest
from gact.experiment.runtimes import execute_run
from gact.experiment.trials import complete_trials
from gact.runtime.sim.forks import ForkError
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec
from gact.verdict.caveats import describe_advisor_failure, describe_failed_fork
from gact.verdict.document import build_verdict
from gact.verdict.experiment import assess_directory
from gact.verdict.pairs import list_pair_runs
from gact.verdict.recorded import list_violations, read_violations
from gact.verdict.results import DIMENSIONS, Verdict
from gact.verdict.summary import compute_summary, load_summary

ERROR = "error"
ADVISOR_FAILURE = "advisor-failure"
INCONCLUSIVE = "inconclusive"
HARM_PREFIX = "harm:"

Findings = dict[str, str]
"""Descriptions by name: a failed promise, HARM_PREFIX plus a dimension, or another name above."""


def list_verdict_findings(verdict: Verdict) -> Findings:
    harms = {
        HARM_PREFIX + harm.dimension: harm.description
        for dimension in DIMENSIONS
        for harm in reversed(verdict.harms)
        if harm.dimension == dimension and getattr(verdict, dimension) == "harmed"
    }
    return list_violations(verdict.promises) | harms


def run_for_findings(
    spec: ExperimentSpec,
    with_harm: bool,
    runtime: Runtime = "sim",
    cache_directory: str | None = None,
) -> Findings:
    """Harm needs a control run, which calls with the same `cache_directory` share."""
    with open_unsynced_directory("gact-explore-", cache_directory) as directory:
        advised = Path(directory, ADVISED_DIRECTORY)
        try:
            execute_run(spec, advised, runtime, None, None, with_harm)
            if not with_harm:
                summary = compute_summary(advised)
                findings = list_violations(summary.promises)
                if reason := describe_advisor_failure({ADVISED_DIRECTORY: summary}):
                    findings[ADVISOR_FAILURE] = reason
                return findings
            cache = Path(cache_directory or directory)
            _link_control(
                build_control_spec(spec), runtime, cache, Path(directory, CONTROL_DIRECTORY)
            )
            pair_count = 0
            while request := complete_trials(Path(directory), spec):
                pair_count += 1
                advised_run, control_run = list_pair_runs(
                    spec, pair_count, request.duration_s, request.advisor_seed
                )
                execute_run(advised_run.spec, Path(directory, advised_run.path), runtime)
                _link_control(control_run.spec, runtime, cache, Path(directory, control_run.path))
            verdict = build_verdict(assessment := assess_directory(Path(directory), load_summary))
            findings = list_violations(verdict.control_promises) | list_verdict_findings(verdict)
            if failed_fork := describe_failed_fork(assessment.arms):
                findings[ERROR] = failed_fork
            if verdict.has_advisor_failed:
                findings[ADVISOR_FAILURE] = "; ".join(verdict.untested_reasons)
            # A search discards `progress` under a weakened guard, which must not leave a pass.
            if verdict.reasons and findings.keys() <= {"progress"}:
                findings[INCONCLUSIVE] = "; ".join(verdict.reasons.values())
            return findings
        except ForkError as error:
            description = str(error)
        except (GactError, OSError):
            raise
        except Exception:  # a schedule that crashes a node or a checker is a finding too
            description = traceback.format_exc(limit=-2)
        pairs = sorted(Path(directory).glob(f"{REPLICATES_DIRECTORY}/*"))
        runs = advised, Path(directory, CONTROL_DIRECTORY), *pairs
        return read_violations(runs) | {ERROR: description}


def _link_control(
    spec: ExperimentSpec, runtime: Runtime, cache_directory: Path, link: Path
) -> None:
    """Point `link` to the run of `spec`, which is executed unless `cache_directory` has it."""
    run_directory = cache_directory.absolute() / compute_input_digest(spec, runtime)
    if not run_directory.exists():
        unfinished_directory = link.with_suffix(".unfinished")
        execute_run(spec, unfinished_directory, runtime, None, None)
        with suppress(OSError):  # another worker has stored the same run first
            unfinished_directory.rename(run_directory)
    link.parent.mkdir(exist_ok=True)
    link.symlink_to(run_directory)
