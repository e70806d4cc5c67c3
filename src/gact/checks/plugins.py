"""Runs a researcher's checkers and metrics on the evidence of one run."""

from collections.abc import Iterator
from dataclasses import dataclass
from math import isfinite
from pathlib import Path

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.evaluation_groups import EvaluationGroup, iterate_evaluation_groups
from gact.checks.metrics.latency import Latencies
from gact.checks.results import PromiseResult
from gact.errors import RunError
from gact.evidence.entries import CommittedBlock
from gact.evidence.manifest import Manifest
from gact.spec.plugins.consent import describe_missing_consent
from gact.spec.plugins.loading import PluginLoader
from gact.spec.plugins.table import get_plugin_name

EXCEPTION_PREFIX = "the plug-in "  # of a violation that stands for a checker's exception


class MetricError(RunError):
    """A plug-in metric gave no valid value."""


class UnavailableEvidenceError(BaseException):
    """Ends a checker without a violation. A plug-in's `except Exception` does not catch it."""


@dataclass(frozen=True)
class Requests:
    """One row per offered request. Each array is the plug-in's own copy."""

    session: IntArray
    command_count: IntArray
    scheduled_us: IntArray
    latency_us: IntArray  # a lower bound, unless the request is acknowledged
    is_acknowledged: BoolArray


class RunEvidence:
    """What a checker or a metric reads. docs/guide/extending.md describes it."""

    def __init__(
        self,
        run_directory: Path,
        manifest: Manifest,
        latencies: Latencies,
        log: list[CommittedBlock],
    ) -> None:
        self.spec = manifest.spec
        self.faults = manifest.faults
        self.blocks = tuple(log)
        self._run_directory, self._manifest, self._latencies = run_directory, manifest, latencies

    def get_requests(self) -> Requests:
        latencies = self._latencies
        return Requests(
            latencies.outcomes.session.copy(),
            latencies.outcomes.command_count.copy(),
            latencies.scheduled_us.copy(),
            latencies.finished_us - latencies.scheduled_us,
            latencies.is_acknowledged.copy(),
        )

    def iterate_decisions(self) -> Iterator[EvaluationGroup]:
        return iterate_evaluation_groups(self._run_directory, self._manifest, has_exact_times=True)


def run_plugins(
    evidence: RunEvidence, is_damaged: bool, has_metrics: bool
) -> tuple[dict[str, PromiseResult], dict[str, float]]:
    """Return the promises and the metrics, by name. Without consent, no plug-in runs."""
    plugins = evidence.spec.plugins
    if not (plugins.checkers or plugins.metrics):
        return {}, {}
    if note := "the trace is damaged" if is_damaged else describe_missing_consent(plugins):
        unchecked = PromiseResult("not_checked", 0, note=note)
        return dict.fromkeys(map(get_plugin_name, plugins.checkers), unchecked), {}
    loader, metrics = PluginLoader(plugins), plugins.metrics if has_metrics else ()
    return (
        {get_plugin_name(item): _run_checker(loader, item, evidence) for item in plugins.checkers},
        {get_plugin_name(item): _run_metric(loader, item, evidence) for item in metrics},
    )


def _run_checker(loader: PluginLoader, target: str, evidence: RunEvidence) -> PromiseResult:
    checker, findings = loader.create_plugin(target), Findings()
    try:
        for violation in checker.check_run(evidence):
            findings.checked_count += 1
            if violation is not None:
                findings.add_violation(str(violation))
    except UnavailableEvidenceError as error:
        findings.mark_undecided(str(error))
    except (Exception, SystemExit) as error:
        findings.add_violation(f"{EXCEPTION_PREFIX}{target!r} raised {error!r}")
    return findings.build_result()


def _run_metric(loader: PluginLoader, target: str, evidence: RunEvidence) -> float:
    metric = loader.create_plugin(target)
    try:
        value, repeated = (float(metric.measure_run(evidence)) for _ in range(2))
    except (Exception, SystemExit) as error:
        raise MetricError(f"the plug-in {target!r} raised {error!r} in measure_run") from error
    if not (isfinite(value) and value >= 0):
        raise MetricError(
            f"the plug-in {target!r} measured {value}; expected a finite value from 0"
        )
    if value != repeated:
        raise MetricError(f"the plug-in {target!r} is impure: it measured {value}, then {repeated}")
    return value
