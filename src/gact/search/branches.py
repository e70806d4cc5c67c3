"""Measures the runs of a search in a worker, and keeps only their results.

Scripted advisors share one simulation for as long as their answers are equal, and it is forked
where they differ. So each result equals that of a separate run.
"""

import shutil
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from gact.advisors.context import build_context
from gact.advisors.hosting.builtin import AnswerFunction, create_builtin_advisor
from gact.evidence.documents import SealedDocument, write_document
from gact.evidence.layout import ADVISED_DIRECTORY, MANIFEST_FILE
from gact.evidence.manifest import read_manifest, write_manifest
from gact.experiment.identity import compute_input_digest
from gact.runtime.sim.experiment import SimRun
from gact.search.charges import measure_charges_us
from gact.search.coverage import Coverage, measure_coverage
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.verdict.caveats import describe_advisor_failure
from gact.verdict.summary import ArmSummary, compute_summary, load_summary

RESULTS_FILE = "results.json"


class RunResult(Struct, frozen=True):
    trace_digest: str
    violations: dict[str, str]  # the first one of each failed promise
    charges_us: dict[str, float] = {}  # to a node's cost budgets, by use
    coverage: Coverage = Coverage()
    advisor_failure: str = ""  # of an external advisor
    packed_summary: bytes = b""  # a search keeps thousands of them

    def decode_summary(self) -> ArmSummary:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed_summary), type=ArmSummary)


class RunResults(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    format_version: int = 2
    results: dict[str, RunResult]  # by the input digest of the separate run


def replace_evidence(input_digest: str, run_directory: Path) -> None:
    """Replace the evidence of a finished run with its result. The manifest remains."""
    result = _build_result(run_directory, load_summary(run_directory))
    for path in set(run_directory.iterdir()) - {run_directory / MANIFEST_FILE}:
        (shutil.rmtree if path.is_dir() else Path.unlink)(path)
    write_document(run_directory / RESULTS_FILE, RunResults(results={input_digest: result}))


def run_forks(
    spec: ExperimentSpec,
    advisors: Sequence[AdvisorSpec],
    directory: Path,
    report_progress: Callable[[float], None],
) -> None:
    """Write the result of `spec` under each of `advisors`, none of which may hang or crash.

    For a control, `advisors` has only `spec.advisor`.
    """
    config, specs = build_cluster_config(spec), [replace(spec, advisor=x) for x in advisors]
    variants = {compute_input_digest(variant, "sim"): variant for variant in specs}
    functions = {
        digest: (
            None
            if variant.advisor.kind == "none"
            else create_builtin_advisor(variant, build_context(variant, config))
        )
        for digest, variant in variants.items()
    }
    results: dict[str, RunResult] = {}
    directory.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=directory) as root, SimRun(spec, Path(mkdtemp(dir=root))) as run:
        for digests, run_directory in _run_group(run, functions):
            for digest in digests:
                # A plug-in's checker can tell advisors with equal answers apart by their specs.
                shared = None if spec.plugins.checkers else results.get(digests[0])
                results[digest] = shared or _measure_run(run_directory, variants[digest])
            report_progress(len(results) / len(functions))
    write_document(directory / RESULTS_FILE, RunResults(results=results))


def _run_group(
    run: SimRun, functions: dict[str, AnswerFunction | None]
) -> Iterator[tuple[list[str], Path]]:
    """Yield the advisors with equal answers, and their run, which is deleted afterwards."""
    while observation := run.simulation.run_until_call():
        groups: dict[tuple[tuple[bytes, ...], int], dict[str, AnswerFunction | None]]
        groups = defaultdict(dict)
        for digest, function in functions.items():
            if function is not None:
                answer = function(observation)
                key = tuple(answer.lines), answer.latency_us
                groups[key][digest] = function
        own_answer, functions = groups.popitem()
        for other_answer, group in groups.items():
            with run.fork(Path(mkdtemp(dir=run.run_directory.parent))) as fork:
                fork.simulation.answer_call(*other_answer)
                yield from _run_group(fork, group)
        run.simulation.answer_call(*own_answer)
    run.run_to_end()
    yield list(functions), run.run_directory
    shutil.rmtree(run.run_directory)


def _measure_run(run_directory: Path, spec: ExperimentSpec) -> RunResult:
    write_manifest(run_directory, replace(read_manifest(run_directory), spec=spec))
    return _build_result(run_directory, compute_summary(run_directory))


def _build_result(run_directory: Path, summary: ArmSummary) -> RunResult:
    spec = summary.manifest.spec
    violations = {
        name: next(iter(promise.violations), promise.note)
        for name, promise in summary.promises.items()
        if promise.status == "fail"
    }
    failure = (
        describe_advisor_failure({ADVISED_DIRECTORY: summary}) if spec.advisor.is_external else ""
    )
    compact = replace(summary, mode_cells=[], advice_in_force=[], committed_edges=[])
    return RunResult(
        summary.manifest.trace.digest,
        violations,
        measure_charges_us(run_directory, spec),
        measure_coverage(run_directory, spec),
        failure or "",
        zstandard.compress(msgspec.msgpack.encode(compact)),
    )
