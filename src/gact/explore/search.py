"""Runs many random schedules in parallel."""

from collections.abc import Generator, Mapping
from functools import partial
from pathlib import Path
from tempfile import mkdtemp
from typing import Any

from gact.experiment.advisor_trials import complete_advisor
from gact.experiment.output import write_spec_file
from gact.experiment.runner import run_experiment
from gact.explore.findings import ERROR, Findings, run_for_findings
from gact.explore.schedules import draw_schedule
from gact.runtime.workers.pool import open_workers
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment
from gact.spec.overrides import apply_overrides

_WEAKENED_GUARD_DRAIN_TIMEOUT_S = 20


def build_schedule(seed: int, index: int, overrides: Mapping[str, Any]) -> ExperimentSpec:
    source, table = f"schedule {index}", draw_schedule(seed, index)
    if "advisor.kind" in overrides:
        del table["advisor"]  # drawn phases would take precedence over those of the kind
    if overrides.get("guard.level", table["guard"]["level"]) != "full":
        # `progress` does not count here, and a stall on tiny timeouts is costly to simulate.
        table["drain_timeout_s"] = _WEAKENED_GUARD_DRAIN_TIMEOUT_S
    return build_experiment(apply_overrides(table, overrides, source), source)


def search_schedules(
    seed: int, count: int, overrides: Mapping[str, Any], with_harm: bool, worker_count: int
) -> Generator[tuple[int, Findings], None, None]:
    """Yield each schedule's index and findings, in order, whatever `worker_count` is."""
    with open_workers(min(worker_count, count)) as map_function:
        check_schedule = partial(_check_schedule, seed, dict(overrides), with_harm)
        yield from enumerate(map_function(check_schedule, range(count)))


def save_schedule(spec: ExperimentSpec, findings: Findings, output_directory: Path) -> Path:
    """Store a full run in a new directory or, if the run raises, its experiment file."""
    output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(mkdtemp(prefix=f"{spec.seed}-", dir=output_directory))
    if ERROR in findings:
        write_spec_file(directory, spec)
    else:
        run_experiment(spec, directory, "sim")
    return directory


def _check_schedule(seed: int, overrides: dict[str, Any], with_harm: bool, index: int) -> Findings:
    spec = complete_advisor(build_schedule(seed, index, overrides), "sim")
    findings = run_for_findings(spec, with_harm)
    if spec.guard.level != "full":
        # Advice may stall a cluster whose guard is weakened. That is harm, not a violation.
        findings.pop("progress", None)
    return findings
