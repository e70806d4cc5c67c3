"""Greedy reduction of a specification to one that still shows a given finding."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from gact.advisors.hosting.copies import rebase_copy
from gact.advisors.scripted.presets import PRESET_LATENCIES, PRESET_PHASES
from gact.checks.plugins import EXCEPTION_PREFIX, MetricError
from gact.errors import InputError, RunError
from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY, get_pair_paths
from gact.evidence.manifest import read_manifest
from gact.explore.findings import (
    HARM_PREFIX,
    list_verdict_findings,
    run_for_findings,
)
from gact.explore.reductions import list_reductions
from gact.runtime.workers.pool import open_workers
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, Runtime
from gact.spec.loading import format_experiment
from gact.verdict.experiment import read_verdict
from gact.verdict.results import Verdict
from gact.verdict.summary import load_summary


def load_shrink_target(directory: Path, finding: str | None) -> tuple[ExperimentSpec, str]:
    """Return a run's specification, with advice that can be reduced, and the finding to keep."""
    verdict = read_verdict(directory)
    arms = dict.fromkeys(list_verdict_findings(verdict), ADVISED_DIRECTORY)
    if verdict.guard_level != "full" and "progress" in arms:
        # `gact explore` reports a stall under a weakened guard as harm, so harm is the default.
        arms["progress"] = arms.pop("progress")
    for name, result in verdict.control_promises.items():
        if result.status == "fail":
            arms.setdefault(name, CONTROL_DIRECTORY)
    if not arms:
        raise InputError(f"{directory}: expected a run with a failed promise or a harm")
    finding = finding or next(iter(arms))
    if finding not in arms:
        raise InputError(f"{directory}: --finding {finding!r}; expected one of {', '.join(arms)}")
    run_path = _find_failed_run(directory, verdict, arms[finding], finding)
    # A replicate's own specification has no forks.
    simulator = read_manifest(directory / ADVISED_DIRECTORY).spec.simulator
    spec = replace(read_manifest(directory / run_path).spec, simulator=simulator)
    advisor = rebase_copy(spec.advisor, directory)
    if not os.path.isdir(advisor.directory_path):  # an earlier release's campaign has no link
        advisor = spec.advisor
    if advisor.is_external:
        source = directory.resolve() / ("" if run_path == ADVISED_DIRECTORY else run_path)
        advisor = AdvisorSpec(kind="recorded", source=str(source))
    elif advisor.kind in PRESET_PHASES:
        advisor = replace(
            advisor,
            kind="scripted",
            phases=PRESET_PHASES[advisor.kind] + advisor.phases,
            latency=advisor.latency or PRESET_LATENCIES.get(advisor.kind),
        )
    return replace(spec, advisor=advisor), finding


def _find_failed_run(directory: Path, verdict: Verdict, arm: str, finding: str) -> str:
    """Return the path of the first run of `arm` that shows `finding`, or else `arm`."""
    if finding.startswith(HARM_PREFIX):
        harms = (x for x in verdict.harms if HARM_PREFIX + x.dimension == finding)
        index = min(harms, key=lambda harm: not harm.is_confirmed).pair_index
        return get_pair_paths(index)[0] if index else arm
    if not verdict.replicate_count:
        return arm
    pairs = map(get_pair_paths, range(1, verdict.replicate_count + 1))
    for path in (arm, *(pair[arm == CONTROL_DIRECTORY] for pair in pairs)):
        result = load_summary(directory / path).promises.get(finding)
        if result is not None and result.status == "fail":
            return path
    return arm


def shrink_spec(
    spec: ExperimentSpec,
    finding: str,
    runtime: Runtime = "sim",
    worker_count: int = 1,
    report_progress: Callable[[float, ExperimentSpec], None] | None = None,
) -> ExperimentSpec:
    """Return a specification that shows `finding`, and of which no single reduction does.

    The first reduction that works is taken, so the result does not depend on `worker_count`.
    """
    batch_size = worker_count if runtime == "sim" else 1
    with (
        TemporaryDirectory(prefix="gact-shrink-") as cache,
        open_workers(batch_size) as map_function,
    ):
        with_harm = finding.startswith(HARM_PREFIX)
        findings = run_for_findings(spec, with_harm, runtime, cache)
        if finding not in findings and not with_harm and runtime == "sim":
            with_harm = True  # a promise may fail only in the forks of a verdict
            findings = run_for_findings(spec, with_harm, runtime, cache)
        if finding not in findings:
            raise RunError(
                f"{finding} does not recur with runtime = {runtime!r}; a live run may depend on "
                "its timing, which --runtime live keeps"
            )
        is_exception = findings[finding].startswith(EXCEPTION_PREFIX)
        check_spec = partial(_has_finding, finding, is_exception, with_harm, runtime, cache)
        candidates, start, offset = list_reductions(spec), 0, 0
        while start < len(candidates):
            if report_progress is not None:
                report_progress(start / len(candidates), spec)
            # A pass begins at the last success, because earlier reductions have just failed.
            batch = (candidates[offset:] + candidates[:offset])[start : start + batch_size]
            results = list(map_function(check_spec, batch))
            start += batch_size
            if any(results):
                spec = batch[results.index(True)]
                candidates, start, offset = list_reductions(spec), 0, candidates.index(spec)
    return spec


def format_shrunk_spec(spec: ExperimentSpec, path: Path) -> str:
    """Refer to recorded hints relative to `path`, so that both can be moved together."""
    if spec.advisor.kind == "recorded":
        source = Path(spec.advisor.directory_path, spec.advisor.source or "")
        relative_source = os.path.relpath(source, path.parent.resolve())
        spec = replace(spec, advisor=replace(spec.advisor, directory=".", source=relative_source))
    return format_experiment(spec)


def _has_finding(
    finding: str,
    is_exception: bool,
    with_harm: bool,
    runtime: Runtime,
    cache_directory: str,
    spec: ExperimentSpec,
) -> bool:
    """A plug-in may raise because `spec` lacks a part of the original experiment."""
    try:
        findings = run_for_findings(spec, with_harm, runtime, cache_directory)
    except MetricError:
        return False
    return finding in findings and findings[finding].startswith(EXCEPTION_PREFIX) == is_exception
